# A calm turn, a pair and a crowd

**The problem.** A replica's work for each turn was about 235 ns a record, with three copies, and its budget is 80. A standby beside each gateway doubled the whole cost. Many readers at unrelated instants took 7,000 messages a second at a node.

All figures are from four cores of an AMD virtual machine whose other cores were compiling, so they are a tenth to a third higher than on a quiet one. Builds that are compared ran at the same time on the same cores, unless a line says otherwise. Counts are from event rings.

`--groups` scales neither chains nor readers. So at 8 groups a node handles 50 questions about causes a second, and at 100 it would handle 4. Where a line says "scaled", those were scaled by hand.

## What each gained

| Change | Before | After |
|---|---|---|
| All below, on `real-fleet` at 4 groups: ns a record | 1,282, 1,285, 1,272 | 1,202, 1,200, 1,214 |
| The same: median picture, and median ack, in ms | 4.3, 5.1, 4.4; 3.8, 4.5, 3.9 | 4.4, 5.1, 4.4; 3.9, 4.6, 3.8 |
| The same, scaled, at 2 groups: the nodes' cores | 0.79, 0.79, 0.77 | 0.77, 0.77, 0.76 |
| A search for a cause ends once the seal has passed it: its own samples, in ns | 16 | Under 2 |
| A calm turn: the samples of `Replica::advance` and `on_turn`, in separate runs | 42 | 39 |
| Pairs against lone gateways, scaled, at 3 groups | About 2 | 1.33, 1.29, 1.32 |
| A node's look-ups for a standby, in ns | 340 | 24 |
| Wake-ups a second of a pair's node with no message | 120 | 20 |
| Messages a second at a node, with pairs, hops of 1 ms and stutters, scaled, in turn | 1,252 | 1,180 |
| `control-room` at 3 groups, in turn: messages a second at a node | 7,834, 7,172, 6,612 | 5,039, 5,011, 5,066 |
| The same: p99, in ms | 10, 58, 112 | 13, 23, 15 |
| The same at 2 groups: ns a record | 5,832, 5,848, 5,860 | 5,701, 5,711, 5,751 |
| `standby-gateway`: the longest stall, in ms | 19 | 19 |

Both runs of `control-room` filled the four cores, so its CPU is not a clean figure. A second run of `standby-gateway` was starved by other work, and both builds stalled for 400 ms.

## The calm turn

A turn that follows only batches, rows, reads and syncs moves the row and the frontier, and counts silences. It runs no other policy until one of their timers or the heartbeat is due. It is not calm unless both peers' rows are equal, and at most two batches behind.

**It gained far less than we hoped.** The policies were only about 20 ns, and what they had been first to touch is now paid for by the next function. The work for each turn is still about 190 ns. It is spread over 700 functions, nearly all under 1 ns, which is two or three misses of the cache.

A pair's proposer used to look at the silence every 7.5 ms, on a timer of its own. Each batch now puts that timer off.

## A pair

The cost was not its batches. A standby asks whether the group has each record that it heard, in runs of keys, and it ran those across the gaps of lost records. So no look-up ever found all its keys. Each went on through every section and block, record by record, fell behind, and made the standby spool.

| Step | `real-fleet-pairs` at 4 or 5 groups, in turn |
|---|---|
| As it was | 2,308, and 1,889 |
| A replica matches whole streaks, and the standby lists whole runs | 1,448 |
| Its runs have no gaps. The first try still covered a run whose step was 2, which one lost record makes. | 1,395 |

A short look-up is answered from memory on the live thread, for about 10 ns, since on a full machine the worker starves.

The standby still takes about 200 ns, of which 45 keep the record and 40 are its simulated sensors. **So the ratio will rise as the rest gets cheaper.**
If the two gateways lose different packets, each record that only the standby has is sought in the whole history. The benchmark has no such load, and we did not measure it.

## Rows between peers

A question used to make both sides send every change of their rows for a whole patience. Now a peer sends until its row is as far as the asker's. A question for a reader says which instant it awaits, and gets only rows that seal more. An older replica ignores that, and sends more.

Each replica also chose its own instant for a crowd's next batch, so a gateway cut 450 a second where 333 would do. Those instants are now multiples of 3 ms. A crowd that reads seldom may wait up to 3 ms longer for that.

## Tried, and not kept

| Option | Result |
|---|---|
| Huge pages for the heap | No gain, in two runs. |
| Huge pages for the code | The nodes took 0.75, 0.87 and 0.75 cores against 0.77, 0.77 and 0.76. |
| No allocation in a turn | Not built. A node makes 8,800 a second, about 25 for each batch. Most are served warm, for about 1 ns in all. The dear ones are a batch's buffer and view, which outlive the turn: about 10 ns. |
| No ack for the batch between pictures | Not built. By count it saves 25 ns, and doubles the wait for an ack. |
| A crowd that asks only one of the three replicas | Not built. By count it saves 8% on `control-room`, and leaves a group a third of its capacity for reads. |

## What is left

A node wakes 380 times a second on `real-fleet`: 230 times for a batch, and 90 for a read. Only [fewer batches](fewer-turns.md) have moved the cost of a turn by more than a few percent.

## What a cold turn waits for

These are from an Intel machine whose other cores were compiling, with nine groups on four cores. A node's live thread took 191 ns a record in the program and 92 in the kernel, of 813 in all.
About 52 were for each streak, and 20 were allocation. We sorted the samples of the rest by the instruction before them: 43% follow a load from the heap, and 38% are at a function's start or a jump's target. So a turn waits for its data and its code about equally, and its code lies on over 500 pages.

| Tried, side by side on the same cores | All processes' CPU | Kept |
|---|---|---|
| The ends of 64 streaks at once, in vector registers, for the check, the tails and the picture (`StreakEnds`) | 7 ns less, of the 35 that those took | Yes |
| The static program | 0.95 to 0.98 | It is `make static` |
| The same, with its sampled functions laid together by BOLT | A further 0.97 to 0.99 | No. It takes 45 s and a fresh profile for each build. |
| Only the C++ library linked statically, together with the first row | 0.97 to 0.99 | No. The first row explains most of that. |
| The same, at a fixed address | 0.96 to 0.99 | No, since a server should keep its random addresses |
| tcmalloc; mimalloc with nothing given back; huge pages for the heap | 1.00 to 1.02; 1.02 to 1.03; 0.99 to 1.00 | No. Whoever first touches a chunk pays for it. |

**A wrong guess.** We had thought that earlier profile-guided builds gained nothing because they take a function that runs once a turn for cold, and that laying out the code would gain a tenth. It gains a fiftieth.

A gateway could also cut an awaited batch unasked, if it foresaw the instant. That saves two messages a picture, but only for a reader with a steady period, which can subscribe instead.
