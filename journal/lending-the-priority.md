# Lending the priority to rewriting

**The problem.** With rewriting, `tidewater` at 300 nodes had a median of 4 ms and a p99 of 118 to 459, with cores to spare. Without rewriting its p99 was 7.
Rewriting runs at a low priority, so it should not have delayed a picture at all.

## The cause

We recorded every switch of threads on eight cores with 18 groups, and added up the cores by kind of thread. One second of it:

| From, s | Live threads | Rewriting, at its own priority | Rewriting, **at the live priority** |
|---|---|---|---|
| 0.0 | 5.5 | 0.1 | 0.0 |
| 0.2 | 6.2 | 0.8 | 0.4 |
| 0.4 | 5.2 | 0.7 | 1.4 |
| 0.6 | 5.3 | 0.3 | 2.4 |
| 0.8 | 4.7 | 0.2 | 3.1 |

A worker [borrows the priority](catching-up.md) once it has gone short of a quarter of a core for long enough. Ten nodes on one core fill their logs together, so each of them is always short of a quarter, however easily they all keep up.
Most of every block was therefore written at the live priority. Each borrower ran for 1 ms before it gave way, and each hop of a picture waited for all of them.

**We had ruled this cause out, wrongly.** A patience of 2 s in place of 0.5 had changed nothing. But the debt outlasted each block, and grew by more during a block than it fell between two. So it reached any limit, only later.

## The changes

1. A worker that has rested for 20 ms owes nothing, and the upkeep's patience is longer.
2. The upkeep gives way after 0.2 ms. Other borrowers keep 1 ms, since a frontier or a grace waits for them.

Each alone, with 15 groups on eight cores beside compilers, one run of 6 s each. The patience was 1.5 s.

| | Median | p99 |
|---|---|---|
| Before | 5.1 | 49.6 |
| Only the first | 4.5 | 12.0 |
| Only the second | 4.0 | 11.9 |
| Both | 4.7 | 8.1 |

Old (ae0171ae) and new (dc76578c) in turn on a quiet machine of 32 cores with no AVX-512, three runs of 10 s. The floor's p99 was 4.3 to 5.9.

| p99 | Cores | Old | New |
|---|---|---|---|
| `tidewater` with rewriting, 75 groups | 25 to 28 | 675, 92, 73 | 7.0, 6.1, 7.3 |
| The same, 60 groups | 21 to 25 | 173, 5.7, 5.6 | 5.2, 4.8, 5.3 |
| `real-fleet`, 55 groups | 25 to 26 | 9.6, 10.6, 10.6 | 9.8, 10.3, 11.4 |
| `real-fleet`, 45 groups | 20 to 22 | 7.7, 7.5, 7.8 | 7.8, 7.1, 7.5 |

`real-fleet` gains nothing. Its groups differ, so they probably do not fill their logs together.

**It makes no room.** On a day when our own machine took 785 ns a record, and not 690, 300 nodes needed all of its 32 cores. Runs of 8 s there:

| Patience | Median | p99 | |
|---|---|---|---|
| The old rule | 48 | 422 | |
| 1.5 s | 244, 9.0 | 2,466, 190 | The second failed, as rewriting fell two blocks behind. The host took 14 core-seconds in the first. |
| 1 s | 21, 8.3 | 294, 174 | |

We chose 1 s, which is about the time between a group's blocks.

**The second change was taken back.** `FullCore.LiveThreadsLeaveTimeForTheirWorkersAndKeepTheirPriority` passed with it three times, and then failed: the upkeep had under its quarter of a core.
Beside long live turns, such short slices cannot assure that share. The release has only the first change, so it lacks part of the gain in the tables above, and was not timed again.

## Tried beside it

The machine was busy, so these ran side by side or in turn on eight cores, with `real-fleet`.

| Change | Result | Kept |
|---|---|---|
| A sensor's totals are prefetched in two steps, since the first load was itself a miss | From 0.8% of all CPU to 0.2% | Yes |
| Profile-guided optimisation of the thirteen hot folders, trained on `real-fleet` and `tidewater` | Live threads 1 to 4% less, gateways the same, rewriting 16 to 19% more, and 1 to 2% more in all | No |
| Stretching the batch period twice as readily, and always | 2 to 3% less CPU in one round and noise in the other, and about 1 ms more at the median | No |

We had expected 10% or more from the profile, since [a turn's code is cold](the-nodes-share.md#the-cold-turn). The hottest lines are nearly all loads of records that have left the cache.

## Where the rest of `real-fleet` goes

Shares of all samples, with 16 groups on eight full cores. The last column scales them to 940 ns a record, which is what a quiet machine took. The roofline is the floor's 225 ns in the kernel, and 24 of work on records.

| Part | Own code | Kernel | ns | The largest pieces |
|---|---|---|---|---|
| Nodes' live threads | 25.5% | 14.4% | 375 | Allocation 3.2%, the digest 3.0, waking and being woken 3.2, copies from the socket and to the log 2.6 |
| Rewriting | 16.3% | 7.4% | 223 | Sorting into queues 2.2, reading the log back 1.9, packing 2.5, copies 1.4 |
| Gateways, with the simulated sensors | 18.0% | 6.3% | 228 | The door 3.5, arranging a batch 2.5, the simulator about 3.5 |
| Readers and the checker | 5.5% | 3.6% | 86 | |
| Scans and the rest | 1.6% | 1.4% | 28 | |

No function has over 3.5%. To fit 300 nodes into 32 cores, a fifth of all that must go. The only large step that we can see is for one replica to rewrite for all three, which would save about 9% and was [rejected for its risk](the-nodes-share.md#also-not-kept).
