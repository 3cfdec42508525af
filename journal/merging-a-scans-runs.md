# Merging a scan's runs

**The problem.** A scan in order of time, which is the default, took two to three times the CPU of one in the stored order. That was itself only level with ClickHouse.

**The outcome.** A scan by time takes a quarter to a third less CPU, and one in the stored order about a tenth less, which is near the noise. **The goals are still missed:** twice ClickHouse's speed in the stored order, and its speed by time. [Performance](../docs/performance.md#beside-duckdb-and-clickhouse) has the table.

## Method

`benchmarks/analyst/time_reads.py`, with 30 s of `fleet` and 4 hours of `long`, and `perf` on the reader and the nodes. All had four cores of a virtual EPYC, at a load of 40 to 170 from compilers. The same read varied by a third from one minute to the next. So the figures are CPU, in ns a record of `fleet`, and most are a profile's share of the whole.

The old and the new build ran in turn, twice. These are ms of CPU for the reader and the nodes, as medians of five reads, before the last change to the gather.

| Read | `fleet`, old | New | `long`, old | New |
|---|---|---|---|---|
| A scan, in the stored order | 373, 554 | 355, 454 | 211, 257 | 227, 176 |
| The same, by time | 847, 1,216 | 577, 824 | 415, 431 | 365, 264 |
| One channel, in the stored order | 215, 311 | 170, 256 | 82, 103 | 106, 79 |
| The same, by time | 567, 757 | 360, 580 | 249, 283 | 210, 157 |
| Into pandas, in the stored order | 595, 605 | 489, 615 | 356, 307 | 333, 271 |
| The same, by time | 826, 1,157 | 639, 943 | 534, 502 | 437, 330 |

## The limits

| Step | ns a record | How it is known |
|---|---|---|
| The kernel reads a page, and carries it over loopback | 10 to 14 | Profiles. It copies 15 bytes three times, and wakes two threads. |
| Writing a row's 32 bytes to memory that is in use | 1.0 to 1.6 | A loop, on four threads at once |
| Their first touch, in small pages; in huge ones | 23 to 25; 9 to 14 | The same |
| Writing them, and gathering them into another order | 6 to 10 | The same |
| For comparison, all of ClickHouse's scan; of one channel | 37; 15 | It runs in the reader's process, and orders nothing. |

So twice ClickHouse's speed would leave about 5 ns for checking and decoding six channels, once the kernel and the output have had theirs. A table of 48 bytes a row cannot be loaded in under 14 ns, which is a third of what a load into pandas now takes.

## What each change gained

| Change | Before | After |
|---|---|---|
| A window's runs are merged a tile of time at a time. One deal into buckets nearly sorts a tile, and insertion does the rest. Crowded tiles fall back on the radix sort. | 14 | 7 |
| Sensors' names are spelt out by our own loop, and not by Arrow's `take`. For a long column it uses several threads. | 4, and its page faults | 2 |
| Columns have huge pages from 2 MB on, and 192 MB of them are kept for reuse. | Gather: 14 | 10 |
| The gather asks ahead into the first-level cache, and not the second. | 10 | 8 |
| Frames are unpacked in sixteen lanes where there are so many, from one load, and the last frame too. | 6.0 | Within the noise. A third of the samples were then cache misses, so the decoder now asks ahead. |
| A run's head is parsed in place. A range's chunks share their Arrow names and their zeros. | | Not timed alone |
| Pages for C++ take the order that tables do, with no second look at ties, and their gather asks ahead. | The user time of `range --format raw`: 102 to 130 | 56 to 73, with all the changes |
| `range --format arrow` widens its pipe to 1 MB. These are seconds into pyarrow, with the reader setting the size. | 2.4, 2.1, 2.0 | 0.86, 0.75, 0.49 |
| `append_many` goes over its names twice, and not three times. Only those passes were timed. | 107, 111, 120 | 68, 67, 85 |

## What failed

| Idea | Result |
|---|---|
| A gather that does not ask ahead | It was a fifth quicker in the loop above, and took 20 ns in place of 14 in a real scan of `fleet`. |
| Turning eight columns into rows, gathering those, and turning them back | Half the time in the loop. In a real scan it was no quicker: the second copy of the window pushes the first out of the cache. |
| Gathering three or four columns at once, or in blocks of rows, or with stores that pass the cache | No gain |
| Decoding and gathering one column at a time | It saves 2 to 4 ns in the loop, and would cost about 2 for visiting each run six times. Not built. |
| Asking ahead for each run's stamps in the merge; reserving a window's memory for C++ | No gain |
| Python's threads for the columns of a frame | No gain that the noise let us see, and a pool refuses work once the main thread has ended. |

Huge pages are no gain for a short command on a machine whose host takes idle memory back. `range --format arrow` of 12 M records took 0.46 to 0.73 s, against 0.50 to 0.85. A load into pandas took 40 ns in a loop, and 170 in one run in turn with the peers, most likely for the same reason.

## A load

A load of `fleet` took about 1,150 ns of CPU a record. The writer had 400 of those, the nodes' logs 230, and the three rewritings 520. No function had over 4%. Rewriting starts only once the archive is finished, so it cannot overlap the rest. Twice ClickHouse's speed needs an import that writes each block once.

## What is left

1. A node reads and checks all channels in order to send one, and sends each run's keys, which a table does not need. Automatic keys are uneven, so they take about as much room as a channel. Both need another format of block.
2. The pages could go from the kernel's cache to the socket with no copy, if the reader alone checked them.
3. Arrow's `sensor` column is text in a scan by time, as documented. That is 9 or more bytes a row, which a dictionary would save.
