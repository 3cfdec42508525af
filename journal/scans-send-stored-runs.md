# Scans send stored runs

**The problem.** A scan of 100 M records into Arrow took 17 times as long as ClickHouse's, and four times as long as DuckDB's. One thread of one replica turned columns into sorted rows and encoded them, and the reader turned them back, one page at a time. Short reads parsed every channel's totals into objects on the heap.

**The outcome.** Scans in the stored order, pandas and summaries now beat DuckDB, or are level. Scans by time range from a fifth faster than its scans in no order to a sixth slower. **Reads of a few milliseconds still lose,** and ClickHouse was not timed again.

## Method

`benchmarks/analyst/time_reads.py`, and `perf` on the reader and the nodes. The machine was a virtual EPYC with 32 cores, at a load of 50 to 100 from compilers. The same work took two to three times the CPU that a quiet machine should need, and a wake-up often waited for a time slice. So the shares below are sounder than any time, and nothing was timed on a quiet machine.

## The figures

Milliseconds from Python, the median of three runs, on three shared cores. Every answer agreed with NumPy. `fleet` has 100 s, or 39.7 M records, and `long` has 12 hours, or 20.7 M. DuckDB's scans are in no order.

| Read | `fleet` | DuckDB | `long` | DuckDB |
|---|---|---|---|---|
| A picture | 4.2 | 24.7 | 0.60 | 2.5 |
| 500 ms of 30 sensors | **22** | 10.9 | **17** | 3.7 |
| One channel of one sensor | **27** | 7.8 | 91 | 113 |
| A summary of one sensor | **18** | 17 | 38 | 158 |
| A summary of one channel of all | 418 | 637 | 229 | 288 |
| Events | **41** | 33 | 23 | 50 |
| A scan, in the stored order | 623 | 1,537 | 390 | 1,103 |
| The same, by time | 1,216 | 1,576 | 851 | 1,097 |
| A scan of one channel, in the stored order | 406 | 704 | 236 | 363 |
| The same, by time | 973 | 1,024 | **577** | 498 |
| 20 M records into pandas, in the stored order | 1,270 | 3,442 | 1,315 | 4,376 |
| The same, by time | 1,156 | 3,284 | 1,163 | 4,120 |

A matrix of 200 PMUs for an hour, at 30 rows a second, took 650, 420 and 400, against a goal of 300.
It was then made from records, on one thread. Now each window's thread decodes its runs straight into the rows that lie within them. With 220 sensors, in turn with the old way on two busy cores that the nodes shared, nine runs each took 261 to 330 against 560 to 753. The reader's CPU fell from 0.66 s to 0.26 s, and its rise in memory from 2.3 times the matrix to 1.2. Derived and scaled channels, and sensors with quality words, still go by records.

## The choices

| Question | Taken | Not taken, and why |
|---|---|---|
| How is a span shared among replicas? | Each answer lists the instants at which the next pages are likely to end. Any replica can answer any such piece. | Equal spans, as SQL had: they cut slices, which are then read twice, and one slice may be most of a block. Lists of files: replicas' blocks may differ. |
| How does an old node take part? | It ignores the request's new field, and answers with records. A window may mix both kinds. | A feature level, which a reader would have to learn first |
| Who checks the bytes? | The node checks each tile, as every read does, and so starts a repair. The reader checks each run again. Each took 1 to 3% of a scan's samples. | Only the reader. The node must trust a run's head in order to select by it, and a run's checksum does not say which file it is from. |
| How are groups merged? | Windows of a scan are decoded from the packed pages, each by itself, so threads share nothing. A run is decoded again for each window that it is in. | The heap of cursors, which ran on one thread. It is deleted. A second stage over decoded pages would hold 24 bytes or more for each record of every group's slice. |
| How is a window sorted? | A radix sort of the stamps, and then each column is gathered. The runs are first put in order of sensor, so ties need no comparison. | |
| How is a whole table loaded? | Each thread copies its window into place. Clearing new pages is 28% of a load into pandas, and would otherwise be one thread's. | |
| What does a summary send? | The same cells, encoded on the workers. The reader asks for several pages at once, and decodes one sensor at a time. | Scanning runs into windows in the reader, which would give up the totals |

Only the column "Taken" was built. The reasons beside it are arithmetic.

## What each later step gained

| Step | Before | After |
|---|---|---|
| pyarrow is given instants as integers, once NumPy has found no NaT | Its own search was 12% of a scan's samples, and 18% for one channel | 1 to 4% |
| The gather asks ahead for each sensor's next cache line | 27% of a scan by time, on `fleet` | Not timed alone |
| The sort first deals into parts that fit the second-level cache | 10% of that scan | Not timed alone |
| Summaries, events and gaps read totals in place, and decode only the channels that they need. Both builds ran at once, on 25 s of `fleet`, with the new reader. | CPU in ms: 11.4 for 500 ms of 30 sensors; 9.4 and 881 for the summaries; 42 for events | 7.3; 7.1 and 679; 29 |
| The second format, for a picture, in the same runs | 4.4 ms | 4.3 |

## Wrong guesses

- **That a short read's time is in reading.** Through Python it takes eight round trips: the catalogue, a probe of the start, the notices of gaps and of a record at the start, and the read itself. Each wakes six threads. The notices now go side by side, but they still cost more than the read.
- **That an empty span is free.** Python's probe read an index's totals for it. It is now answered at once.
- **That a reader can tell a run's format by itself.** One wrong bit made a checked run look like one with no checksums, which a test of every bit found. The page now says which it has.
- **That an Arrow stream may pass on batches as they come.** Then its bytes changed once the records were indexed, though a read promises the same bytes. A range by time now cuts its batches at one size.

## What is left

- Ask for a short read's catalogue, notices and records in one round trip.
- One channel is sent alone, but the node still reads and checks all six. The nodes take a third or more of such a scan's CPU.
- Pages of the log, and of the view with late records, still come from one replica in turn. So do the records of a slice of over 14 MB.
- The live lag beside many scans was not measured again.
