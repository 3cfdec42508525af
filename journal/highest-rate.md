# The highest rate on one machine

The aim was 120 M records/s in three copies, twice [Derecho's](peers.md). On 32 cores with a little slack that is about 215 ns a record for
everything, the benchmark's checker included. We had 275 to 310, depending on what else the machine did. This entry is about the replicas and the
checker; [the gateway](cost-of-a-record.md) has its own.

We profiled 4 groups of 4,000 sensors, each with its gateway, with `perf record` on each kind of process. Figures are nanoseconds a record, for
all three copies. The machine was shared, and unchanged code differed by a quarter between two profiles, so only large steps mean anything.

## What was removed

| Cost | Before | After | Change |
|---|---|---|---|
| Decoding whole batches for the edge and the sensor tails | 17 to 25 | 3 | Batches end with a round |
| Copies in user space | 13 to 16 | 5 | A long frame is received where it stays. The kernel's copy rose from 5 to 8, as it now meets the cold memory |
| Digesting, in a loop on warm caches | 20 | 14 | Three loops that were scalar |
| The checker | 34 | 18 | Verdicts are taken many at a time |

**Batches were cut in mid-round.** Our guess was that placement had split a gateway's sensors over two groups. Printing each batch showed one
stream, whose batches had 11,456 rows and then 544. A draft was full at 1 MB, and counts 92 bytes for a row, so it filled just before the third
round ended. That made two batches of one, and neither was whole rounds, which the quick ways to a picture and a checkpoint need. The limit is now
2 MB, which holds three rounds of 7,600 sensors. The price is latency for such groups, since the awaited batch is longer: at 6,000 sensors the p50
rose from 2.5 to 3.1 ms. A group of 400 never came near either limit. We did not teach the replicas to use part of a round. It would help only
still larger groups, and needs a comparison for each row.

**A batch was copied once or twice.** It was read into a common buffer, gathered in another if it came in pieces, and copied out by the decoder. Now
a frame that comes in pieces is gathered in memory of its own, and a body that is most of it keeps that memory. After a frame of 64 kB or more, a
connection reads only 512 bytes of the next, learns its length, and has the kernel put the rest in place. A claimed length still costs nothing: the
memory is at most four times what has arrived, of this frame or a recent one. With TLS, one copy of the two remains.

**The digest was less vectorised than it looked.** The multiplications were. But splitting values into columns, adding the hashes with a carry and
finding the span of stamps all went one record at a time, the last only because the loop took each stamp by value. Reading the instructions found
them. The digest is bit for bit the same.

**The checker extended a run by one record, 16 million times a second.** Ticks of the same sensors now extend it once. That is done only if nothing
could conflict: no refusal or doubt at or above the first number, no lift, no script on the clock, and no digest wanted. Anything else goes one
by one, and a test plants a fault of each of the first three kinds among such ticks.

Together, at 2 groups of 6,000 sensors, in turn on the same seeds:

| | Nodes, cores | Checker, cores | All, ns a record |
|---|---|---|---|
| Before | 2.12, 1.94, 2.13 | 0.39, 0.38, 0.44 | 310, 303, 313 |
| After (919027e) | 1.77, 1.61, 1.73 | 0.16, 0.22, 0.22 | 261, 245, 262 |

## The rate held

On an idle machine of 32 cores, about a third slower than that of the peers' runs: 12 groups and gateways, retention 1 s, runs of 5 s, in turn.
A version went on to the next rate only if its p99 was under 40 ms.

| M records/s | 0.1.0: p99 ms | Cores | 0da89f6: p99 ms | Cores |
|---|---|---|---|---|
| 48 | 90, 2,584, 292 | 30, 28, 31 | 5.2, 6.1, 107 | 18, 19, 20 |
| 60 | | | 14.5, 8.3 | 26, 24 |
| 72, in 16 groups | | | fell behind twice, and rejected on-time records | 30, 28 |

So the aim is **missed**, by about half on that machine. The p99 of 107 ms, with cores to spare, is not explained.

## What was not done, or failed

- **Hashing only when asked.** A digest covers every record since the beginning, those that retention has dropped too. So each must be hashed once
  before it goes, and later means from cold memory.
- **Hashing once, at the gateway.** It would save two thirds, but replicas would then agree on a digest whatever they had stored.
- **Mapping the log, or huge pages for it.** Page look-ups in the write cost 8 to 12 ns. A mapping turns a full disk into a signal, and helps only
  logs in memory. Huge pages on tmpfs are the operator's choice.
- **A longer window of unacked batches.** Its 8 MB are 15 ms of 6,000 sensors, and past it records take the backlog's slower way. One run of 7,000
  sensors a group, under a profiler on an overloaded machine, fell into that and never came out. We counted rows at their real size, for 40 ms,
  and paused the gateway, or all replicas, for 30 to 35 ms in each second. Both versions recovered alike (p99 of 24, 31 and 35 ms against 27, 33
  and 32), so we left it as it was.

## Where the rest goes

In a profile taken before the last change to the digest, the nodes took 125 ns. Half is the kernel's: 17 in waking and
switching, 14 in its two copies, 9 in the pages of tmpfs, and the rest in TCP. Of
our half, 20 is the digest and 3 the checksum. Most of the remainder is paid for each batch, in a hundred functions of under 1 ns each, whose
code and data have left the cache by the time the next batch comes. The gateways take 90, and the checker 18. No one item is a tenth of
the whole, so the next large step would be fewer processes: replicas of several groups on one busy thread, which never sleeps.

## A second attempt

| Change | Why |
|---|---|
| A draft that is half full is cut at the next seal | With 4 to 8 ms between batches, those of 6,000 sensors were again cut in mid-round. Nodes took 18% less. |
| [The digest reads a batch where it lies](a-crowded-machine.md) | It had been unpacked and copied first. The hash itself is now about 11 cycles a record, twice what its multiplications need. |
| A backlog is judged by frames (bde2f1a), and read from the spool at ordinary priority (704d4e0) | See below. |

On a machine of 8 cores that gave 165 to 190 ns a record, and 16 for the checker, which would put 120 M records/s within 32 such cores. On the machines of 32 cores that we have, it did little:

| 60 M records/s, in turn | Cores | p99 ms |
|---|---|---|
| cc60870 | 25.6, 25.4, 25.6 | 14.3, 9.2, 9.2 |
| 704d4e0 | 24.3, 23.8, 23.3 | 10.3, 7.9, 6.9 |

That is 400 ns a record for the same code, and 72 M fell behind. Once [the thread for sending](a-busy-gateway.md) was taken back it was 365, and 70 M held in one run. Our best explanation is memory: each record's bytes are written or read about two dozen times, mostly cold, on their way into three sockets, three
buffers and three logs, and all 32 cores share the way to memory. We had no counters to confirm it. If it is so, fewer processes would not help, as each takes only 300 to 500 batches a second here, so
we did not build that. Fewer copies would, and those that remain are the kernel's.

**Near the limit, one stall was for good.** Past 100 ms a backlog goes through the spool. It was read back by a thread that gave way to everything, and then judged a record at a time, so on a full machine it never
drained. After a pause of 700 ms on a busy machine, the median answer of a 3 s run had waited 200 to 1,000 ms, and with the spool read sooner and further ahead 1 to 74. The machine was quieter in later pairs, and there
the old way lagged in one of four. A load past the limit still falls behind without bound, and at last rejects on-time records.
