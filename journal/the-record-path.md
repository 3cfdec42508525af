# The record's path

**The problem.** `real-fleet` costs ten times the floor. The target is 2.5 times: 520 to 650 ns a record, or a quarter of a core for each group with its gateways and readers.

## An honest benchmark first

With a retention of seconds, 0.6.0 never rewrote its log into blocks, and `bench` passed while rewriting fell behind. A scenario's `rewrite` now rewrites as under a long retention and expires only blocks, so memory stays level.
A run fails if blocks are overdue, and `cpu_ns_per_record` is in every report. `HistoryShape::rewrites_all` is that switch. It gains nothing for a user, so it is off.

## The roofline

One group takes 400,000 records a second, of 38.6 bytes each. The machine is an AMD EPYC with 1 MB of L2 for each core. Counts are from `perf stat` on two groups, over 5 s of the measured span.
Cycles are at a nominal 3 GHz.

| For a record, with three copies | The least | Today |
|---|---|---|
| Work on it: judging, checking, digesting, packing | 24 ns, or 73 cycles (`floor/grid.cc`: 7.3 + 3 × (3.1 + 2.6)) | About 2,400 ns |
| The kernel | 200 to 375 ns (the floor) | About 800 ns |
| Copies of its values | 14: into its cell; and for each replica to the socket, from it, to the log, and into a block; and the batch itself | By reading the code, over 30: also two decodings on receipt, and for a block a read, a decoding, a page, a sorted page, a column and planes |
| Bytes to each disk | 26 in the log and 15 in a block | 38.6 and about 20, and the log is read back |
| Page faults | None | 0.03 to 0.08, mostly on fresh files and large tables |

| For a group, each second | The floor | Today |
|---|---|---|
| Batches | 200, of 2,000 records | Up to 800 writes on each replica, of about 500 records |
| System calls | About 3,600: for each batch 3 sends, and at each replica a wait, a read, a write and an ack, and the pictures | 26,000: 6,300 waits, 5,200 receipts, 4,900 sends, 2,800 reads of files, 2,400 writes, 1,100 futexes |
| Wake-ups | About 1,000 | 8,700 |

| For a picture of one group | The least | Today |
|---|---|---|
| Bytes | 10,400, read once from the last rows and sent once | The same, but each batch since the last picture is offered to it record by record |
| Messages | One part and two notices | Those, three requests, and the gateway's wake-up for a batch on demand |

So there are two gaps, and closing either alone misses the target. **The kernel's share alone is over the whole budget,** because there are four times the floor's batches, and seven times its calls.
Two groups overstate that share, since one reader and one gateway serve few.

## Where it goes

Samples at 2 kHz over a whole run of two groups, before the steps below. The thread that reads everything back after the run is left out.

| Thread | Share | The largest parts |
|---|---|---|
| Nodes' own threads, the gateway, readers and the checker | 69% | The kernel 20, checking claims 4.6, decoding 2.6, last keys 1.9, the picture 1.9, the gateway's door 1.8, and copying and allocation 7 |
| Rewriting | 31% | Sorting 4.9, copying and gathering 5.7, zstd 3.5, packing columns 2.5, gathering those 2.8, bounds 1.0, a second digest 0.7, the kernel 4.9 |

It is flat: nothing is over 5%. Every stage turns a batch into a table with a row for each record, and then finds each row's sensor again.

## First steps, which outlast the batch's format

Reads of ranges, the late log and imports keep these whatever a batch becomes. Blocks come out the same, byte for byte, on three kinds of traffic.
Each step has symbols of its own, so its gain is the fall in their samples, of 129,000 in the whole run.

| Step | Before | After | |
|---|---|---|---|
| One search for a sensor, without branches: claims | 4,600 | 180 | A batch of real traffic is in no order, so every other step mispredicted. |
| The same: selecting a range's rows | 6,200 | 600 | |
| Ordering the records of one stamp by counting, and sorting a page once, not twice | 4,900 | 1,400 | In rewriting. These two were measured only together. Reads gain as much. |
| One allocation for the values of several layouts, and the page's second copy gone | 6,000 | 3,500 | |
| A thread keeps its context for zstd | 3,750 | 3,500 | All of zstd. That is within the noise. |

Together, on a quiet machine of 32 cores, in turn, with `real-fleet --groups 20` and rewriting on. The floor ran before each, at 100 groups.

| | ns a record, three runs | p99, ms | The floor's ns a record, with its start |
|---|---|---|---|
| Before (8f10c24b) | 2,937, 2,861, 2,888 | 6.8, 5.6, 5.6 | 256, 244, 247 |
| After (f5e27dbd) | 2,516, 2,559, 2,551 | 5.5, 5.7, 5.4 | 247, 249, 254 |

That is 12% less, all of it at the nodes, and still ten times the floor. Tuning will not close this.

**What did not work.** Trying the sensor's distance from the first only in a list with no gaps, to save a mispredicted branch. Last keys went from 1,900 samples to 3,300, and the picture from 1,900 to 3,000.
Three sensors in four are in the first run of ids, and the search's loads form a chain through large entries.

## The design

`DESIGN.md`, section 3, with these decisions. What was built differs: see the last section.

1. **A sensor is looked up once for each list, and never for each record.** A section of a batch names its sensors as runs of ids, with one layout and one period. A replica hashes that list, and keeps for it
   the verdict on claims and layouts, and each sensor's place in the tails and the picture. A change of config or catalogue empties the cache. The batch still describes itself.
2. **Rows may be partly filled.** A bit for each cell, and only the filled cells' values, in the order of sensors. The gateway compresses a row as it cuts, which is its one copy. Whole rows would add `lateness` to every ack; measure both all the same.
3. **Seq, stamp and time are a line for each sensor, and a narrow column of differences** that is left out where it is zero. A record that fits no line goes in the list, which is today's table. So an old body is a batch with only a list, and needs no converter.
4. **One view of a batch** replaces `TableView`, `BatchDigester`, `in_step`, `Ring` and both decodings. It gives each sensor's last filled cell at or before an instant, by OR-ing rows from the newest. Last keys, checkpoints and pictures are all that one question.
5. **The digest is taken once, on receipt,** and kept for each row. Slices of blocks then end on rows' edges, and add those sums.
6. **A block is packed by transposing rows,** with no sort: a column of the grid is already a run. Bounds and the index's totals come from the same pass, where today the index decodes sixteen blocks again.
   A block's bytes must not depend on how a group's batches were cut or encoded, since a peer's file stands in for a damaged one.
7. **Fewer batches.** One for each instant that is awaited, and otherwise every 5 ms. Effects wait for acks today, so quick causes decide this as much as the pacer does.
8. **The outbox holds encoded batches,** so catching up is a new header and a send.

| Order | Work | Should leave, in ns a record |
|---|---|---|
| 1 | The encoding, its fuzzer, and a test of old against new on seeded traffic | The same |
| 2 | The replica's view, and the deletions of 4 | 2,000 |
| 3 | Blocks from rows | 1,300 |
| 4 | Fewer batches and calls; recycled files for blocks | 800 |
| 5 | The gateway's grids, and the outbox | 600 |

Steps 2, 3 and 5 share only the encoding, so three people can take one each once it is fixed. The last column is an estimate from the profile, and no measurement.

## What was built, and what was guessed wrong

Batches hold [streaks](streaks.md) and not grids. [The gateway](the-gateways-share.md), [rewriting](rewriting-into-blocks.md), [calls and wake-ups](calls-and-wake-ups.md) and [the outbox](the-outbox.md) have their own entries.

- **"Up to 800 batches" was wrong.** That counted writes to files, about two for a batch, in a run of two groups that still had all 200 chains a second. A stream cut 244 to 363 batches a second, so fewer batches gained far less than planned.
- **The roofline assumed idle cores and warm caches.** The same loop takes 1.7 times as long when all 32 cores are busy, and about twice that again among many processes, whose every turn starts with cold memory.
- **Each of three replicas rewrites the same records.** One could rewrite, and the others fetch its block and check the digest. That has not been tried.

## Where it stands

On a quiet machine, in turn, three runs each. The first run of the old build was disturbed by its host, failed both loads, and is left out.

| | Before (bc05b3a2) | After (84e70aaf) |
|---|---|---|
| `real-fleet`, 20 groups: ns a record | 2,522, 2,465 | 1,346, 1,345, 1,308 |
| Its p99, ms | 5.4, 5.4 | 4.5, 4.7, 4.5 |
| `tidewater`, 300 nodes, no rewriting: ns a record | 667, 636 | 720, 695, 697 |
| Its median and p99, ms | 5.1, 4.8; 9.6, 7.9 | 8.7, 7.8, 8.2; 60, 17, 20 |

**Lock step lost.** Its shortcuts skipped whole batches, and the one path does a step for each streak. At 88% of the cores, that little more shows in the tail.
One short run each of `tidewater` with 65 groups on 22 cores, beside other work, to find the cause:

| | ns a record | Median | p99 |
|---|---|---|---|
| Before, twice | 511, 505 | 3.2, 3.0 | 6.1, 6.6 |
| After | 550 | 4.6 | 9.0 |
| Checkpoints and last keys move half as often, as they used to | 539 | 4.1 | 7.2 |
| No longer period between pictures | 537 | 4.6 | 7.9 |
| Both | 526 | 4.1 | 6.3 |
| Sources do not gather | 555 | 4.4 | 7.7 |

The first was taken, and has not been measured at 300 nodes. The second wants a measurement on `real-fleet` first. Even with both, the gateway's seal comes 0.6 ms later than before, which is not traced.

Of `real-fleet`'s 1,210 ns at 60 groups, gateways take 335 and readers 42. Nodes take 833, of which a profile gives about a third to rewriting. The kernel is a third of the whole.
