# The nodes' share of a record

**The problem.** With [streaks](streaks.md), `real-fleet` at 50 groups cost 1,027 ns a record on a quiet machine, and the nodes 681 of that. All of it must come to about 650 for 300 nodes to fit 32 cores.

| Nanoseconds a record, for three replicas, at the start | Own code | Kernel |
|---|---|---|
| The live thread: work on records | 88 | |
| The live thread: all else, spread over 750 functions | 185 | 148 |
| Rewriting | 168 | 82 |

Unless a line says otherwise, the builds that are compared ran at the same time on the same five cores, with four groups each, beside compilers. Two equal builds then agree within 2%.
A step's own gain is the fall in its own symbols' samples. All figures are for three replicas, and about a quarter higher than on a quiet machine.

## What gained

| Change | Before | After | |
|---|---|---|---|
| Channels are packed side by side, one in each lane | 47 | 30 | The copy into columns is gone, and so is every step across lanes. The bytes are the same. |
| Their totals likewise | 11 | 8.5 | |
| A sheet's heads are widened 64 at a time, and a batch is checked once and not twice | 86 | 75 | Less than half of what the count of instructions promised: the heads are cold. |
| Their columns are prefetched, and an older sheet needs only its sensors | 41 | 25 | The step above had made older sheets dearer. |
| The ends of the next queues are prefetched | 50 | 26 | With the wide heads. |
| A slice's end is found by interpolation | 5.6 | 2.7 | |
| Counters say that no step or checkpoint is due | 5.3 | 2.7 | In place of two searches in each turn. |
| The heap keeps 16 MB that seem idle, and not 8 | 1,500 | 90 | Page faults a second on each node. A block's job is too short for any look to see. About 20 ns. |
| A queue lists its times once they wobble: `clock-drift` | 3.0 | 1.8 | Rewriting's own code, as a multiple of `tidewater`'s in the same run. |
| The same, with a record put in its place as it comes: `real-paths` | 2.75 | 1.9 | |
| A live picture may glance at 2 MB of batches on the live thread | 53 ms | 33 ms | The p99 of `real-paths`, whose `lateness` is 30 ms. It had gone to a worker. |
| Records are hashed as the edge passes them: `real-paths` | 59 | 46 | On `real-fleet` it costs 3 ns more, since they are cold by then. |

The last also takes the hash off an awaited batch's way. One run each of `tidewater` with rewriting, at 90 groups, had a median of 3.46 and then 3.33 ms, and a p99 of 6.5 and 5.9.
**It costs** a live `digest` read up to 0.2 ms, for the batches above the edge.

The first listed queue forgot to drop the times of records that it had given away. The benchmark's checker reported wrong answers in its first run.

**It was tuned on one processor only.** On another machine none of these gains showed. Without AVX-512, the compiler takes vectors of 64 bytes through memory. We forced that here:

| | AVX-512 | AVX2, with eight lanes | AVX2, with four |
|---|---|---|---|
| Packing | 16 to 21 | 201 | 42 |
| Totals | 7 | 38 | 8 |
| The digest | 31 | 89 | 70 |

So each is now compiled for eight, four and two lanes. AVX2 has no multiplication of 64 bits, which is most of the digest. Two lanes have not been timed.
The first version with four let the second pass overwrite the first's leading values. The test of all three widths found that.
Only slow sensors' short runs have such values in the benchmark, and it seldom reads blocks, so five of six runs passed. The sixth, which was overloaded, had five wrong answers, whose details were not kept.
With a reader of old pictures, that build gave eleven changed values in 8 s, and the mended one none.

## The cold turn

A node's turn takes about 60 µs in its own code, and runs about 30,000 instructions. Under a simulated cache it touches some 1,000 lines of code and 400 of data.
On this machine a line that was last used 4 ms ago takes 230 ns on a page of its own, 150 in a huge page, and 88 among neighbours. Records stream through the shared cache so fast that nothing stays for 4 ms.
So we guessed that data misses were most of the turn. **They are under a fifth of it.**

| Tried, and not kept | The live thread |
|---|---|
| mimalloc; jemalloc | 13% dearer; the same. These two are of the nodes' whole CPU. The misses only move to whoever touches the memory next. |
| Huge pages for glibc's heap | The same |
| jemalloc with huge pages | 6% less, for 28 MB more on each node |
| Huge pages for the code; that and static linking | 2% less; 6% less |
| At each wake-up, prefetch the stack and the last 128 allocations | 1% less |
| An allocator of our own with one compact arena; and all of that arena prefetched at each wake-up | 5% less of its own code; 13% less, but the prefetch took that much itself. That run was overloaded. |

A batch takes only 35 allocations. The rest of the turn is probably the fetching of code, which nothing short of fewer turns has moved.
Cutting only the awaited batches, and none between pictures, saved 9% of all CPU on `real-fleet`, for 0.4 ms more at the median.

## Also not kept

| Option | Why not |
|---|---|
| Each group rewrites at a moment of its own, since all fill their logs together | Built. At 60 and at 90 groups, neither CPU nor p99 changed by more than the noise. |
| One replica rewrites, and the others fetch its block | Not built. From the measured parts, a fetch would cost 20 to 36 ns against 62, since the file's pages must still be found and freed. It adds half as much again to each link, and one machine's bad memory would spoil all three copies. |
| Keeping the log in memory until it is rewritten | Not built. It would save about 25 ns, for 8 GB more of fresh memory in the first seconds at 300 nodes. |

## Not explained at the time

With rewriting, `tidewater` had a p99 of 6 ms at 90 groups, before other changes to scheduling. At 100 it later had 82 to 365, with a median of 4 to 5, and the wait is mostly for seals.
Letting the upkeep starve for 2 s before it borrows the priority gave 132 and 447. Rewriting at different moments gave 273 and 373. So it seemed to be neither of those. [It was the first](lending-the-priority.md).
