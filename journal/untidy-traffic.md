# Untidy traffic

**The problem.** `control-room` has thirteen readers at unrelated instants, and `wide-area` has paths that reorder by up to 12 ms, lose and repeat. Each cost about 3,000 ns a record, three times the realistic fleet. The aim was half of 0.8.0's CPU, and for `control-room` a p99 within 4 ms of its lateness.

Unless they say otherwise, figures are from an Intel virtual machine. "Whole" is the full scenario on 32 cores with compilers paused, one run of 3 s. "Scaled" is three groups on four cores, with chains, subsets and the read-back scaled too, while other cores were compiling. Runs of one build differ by up to a tenth.

## Where it went

We expected look-ups of repeats and the building of parts. Neither mattered in these two loads. The profile is flat, and the event rings show why: **a node's wake-up costs 90 to 135 µs here, whatever it is for.** So only counts matter.

| ns a record, whole, before | `control-room` | `wide-area` |
|---|---|---|
| Nodes' own threads | 1,234 | 1,057 |
| Rewriting | 382 | 633 |
| Past pictures, digests and ranges, on workers | 130 | 129 |
| Gateways, with their simulated sensors | 548 | 1,015 |
| Readers | 265 | 98 |
| Wake-ups of a node each second, scaled | 1,350 | 770 |
| The same of a gateway | 2,400 | 3,300 |

**The roofline is the number of batches.** To answer any instant within 4 ms of its lateness, each stream needs about 350 batches a second. A batch costs three replicas and a gateway about 0.7 ms between them. With one stream for each group that is 720 ns a record on `control-room`, before any record is read or rewritten. Its 19,000 parts a second add about 400. So half of 0.8.0's 2,965 leaves 360 ns for all the work on records, and a third is out of reach until a turn is cheaper.

## What each change gained

| Change | Before | After |
|---|---|---|
| A crowd's **front**, with its peers' seals unasked; requests read only as batches come; an edge that follows the pictures. `control-room`, scaled: ns a record | 2,413 | 2,132 |
| The same: wake-ups of a group's nodes, each second | 4,000 | 2,000 |
| The same, with twelve readers that do not ask ahead: ns; p99 in ms | 1,620; 4.3 | 1,279; 4.5 |
| A writer with a quarter of a group's load stays whole: streams of `control-room`, and of `wide-area` | 18, 20 | 14, 14 |
| A period that follows the seal's lag: batches a second of a `wide-area` stream | 222 | 128 |
| Turns put off by a 24th of that lag: timers a second at its gateways | 2,200 | 610 |
| A ring by number: the gateway's samples for reordering on `wide-area`, in ns | 265 | 226 |
| Acked drafts kept for as long as repeats trail: ns a record, where a tenth of late records come twice | 1,410 | 999 |

Together, whole. The last column has the cheaper rewriting of the same release too, but not its cheaper simulated sensors.

| ns a record; p50 and p99 in ms | 0.8.0 | 0.9.0 | With these | And the rewriting |
|---|---|---|---|---|
| `control-room` | 2,965; 5.9, 7.0 | 2,722; 5.1, 6.9 | 2,027; 5.0, 6.7 | 1,650; 4.8, 6.52 |
| `wide-area` | 3,125; 41.9, 70 | 3,242; 41.7, 68 | 2,366; 42.2, 66 | 1,793; 41.7, 71 |

These are single runs, minutes apart, and those of 0.9.0 were profiled, which adds a little. So the two cost 0.56 and 0.57 of 0.8.0's CPU, and the p99 is 4.02 ms past the lateness. **Each aim is missed.**

On a noisy AMD host the same release gave 2,123 to 2,525 ns for `control-room`, with a p99 of 6.8 to 7.3 ms, and 2,000 to 2,390 ns for `wide-area`. Against earlier runs of 0.8.0 there, not side by side, that is about 0.6 to 0.7 of its CPU.

**The front.** Each replica of a crowded group used to wake for a batch, for two peers' rows and for requests. Now one does, and the other two wake only for the batch. An earlier count had put this at 8%, since it counted messages and not wake-ups. It has two prices. A request for an instant that is already stable may lie unread for 3.5 ms. And the worst answer when a replica pauses or is cut off went from 10 ms to 12.6, in one run of each.

**Placement.** The last, small writers were poured into what room the large ones had left, so the smallest had five streams.

**Long lateness.** A gateway woke for each lost record's gap, and every 250 µs while any cause was being asked for. The median ack of `wide-area` went from 4.2 ms to 7.3. A grace counts from the last batch, so such a gateway may have up to 16 ms less of it. At first the period followed the seal's lag whatever its cause, and `CatchingUp.AGatewayThatIsSlowerToRestartThanItsGraceLosesNoRecord` showed that a gateway that was behind lost that much too. Only a lateness counts now.

**The ring gained far less than we hoped.** The cost of a waiting record was not the list but misses of the cache: the sensor's state, its line, its slot and its neighbours each take one. It does make a deep line cost what a shallow one does. The list stays for effects, second copies and other sessions, and the two merge by number, so nothing is ever converted but for a look-up or another session. It made the gateway about 250 lines longer.

**A repeat** that came more than the lateness and 12 ms after its first attempt was looked up at a node, for 0.5 ms of the cluster's CPU. The drafts that answer it now stay for up to 250 ms. That needed no fingerprint, and still compares every byte. A later repeat is still looked up.

## Tried, and not kept

| Option | Result |
|---|---|
| Awaited batches at least a twelfth of the lag apart | About a tenth fewer batches on `wide-area`, but 2 ms on the median picture, which waits for the slowest of all streams. It is in 6032a253. |
| In place of the 3 ms grid, the last awaited instant within 2.5 ms of the first | The same number of batches, and in theory a shorter worst wait. But groups fall out of step, so nearly every picture has the worst: p50 5.3 ms and p99 6.9, against 5.0 and 6.8. |
| Seals unasked for every crowd | A hundred subscribers to 50 pictures a second cost 8% more, since most seals served none. A replica now asks for them only if a third of its seals are waited for. |
| A relayed row counts for no stream's newest batch | The rows that a node with two writers receives went only from 160 a second to 130. |
| A young effect behind a long lateness asks for its cause every 16 ms, and not 8 | 2,109 and 2,131 ns against 2,123 and 2,093, side by side: nothing. |
| A grid of 2.5 ms for a crowd | p99 6.4 ms against 6.8, for 2,185 ns against 1,903. |
| Readers of one process sharing connections | Not built. By count it saves about 130 ns on `control-room`, but only because the benchmark's readers share a process, and real ones seldom do. |

## What is left

- The front could pass its peers' rows to the gateway, in place of three acks. By count that saves 100 ns on `control-room`, but the gateway times those acks to find stragglers.
- In a group with two writers, each relays rows that are stale for the other's stream. So peers suspect each other twenty times a second, which is a sixth of such a node's wake-ups.
- A range that is read from the log expands whole batches, though behind lost records each spans a whole lateness. That is about 30 ns of `wide-area`'s read-back.
