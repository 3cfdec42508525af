# Short reads in one round trip

**The problem.** Reads of a few milliseconds lost to DuckDB by two to four times, since each took about eight round trips. ClickHouse had not been timed since its release of 2018.

**The outcome.** 500 ms of 30 sensors now beats both peers, and four of the six rows of summaries and searches are twice as fast as the better one. **Long scans are level with ClickHouse at best, and scans in order of time lose.** [Performance](../docs/performance.md#beside-duckdb-and-clickhouse) has the table.

## Which ClickHouse

Debian has only 18.16, and conda-forge has none. So it is 26.7.3, as the library in `chdb` 3.4.0, which its makers publish on npm. It runs inside the benchmark's process, as DuckDB does, so neither pays for a socket or for replicas. Each peer has the data in several orders, and a read counts its best one.

## A size that nothing was tuned to

This is `fleet` with `--seconds 45 --seed 2`, or 17.6 M records. The times are in ms, and are medians of three runs on three shared cores. Only the first two rows are twice as fast as the better peer.

| Read | freezeframe | DuckDB | ClickHouse |
|---|---|---|---|
| A picture | 4.5 | 54 | 68 |
| 500 ms of 30 sensors | 2.6 | 9.9 | 20 |
| One channel of one sensor | 8.7 | 6.2 | 11 |
| A summary of one sensor | 7.7 | 14 | 25 |
| A summary of one channel of all | 444 | 614 | 586 |
| Events | 18 | 30 | 25 |
| A scan, in the stored order | 346 | 844 | 475 |

## The choices

| Question | Taken | Not taken, and why |
|---|---|---|
| How do eight round trips become one? | The reader [rehearses the call](../docs/read-path.md#one-round-trip-for-a-short-read), and sends every question at once. No message changed, so it works with old nodes. | One message that has every notice. Nodes and readers would each need a second way to work out the same notices. |
| What does a load into memory cost? | Mostly the writing of fresh pages. So a range gives no memory to `sensor`, `time` and `flags` while they are constant or equal `stamp`, and a sorted window is gathered straight into the whole table. | |
| A search for events took a picture at its end, to learn of moved sensors. | It does so only if a sensor has moved. | |
| The sort of a scan by time is 19% of it, and the gather 16%. | Nothing. | An unrolled sort gained nothing in a trial. Both wait for memory. |

## What is left

1. **Scans in order of time** cost twice the CPU of those in the stored order. A merge of runs that needs no second pass over memory would be another design.
2. **One channel** is sent alone, but is read from the disk and checked together with the others. That needs the order of pages to change, together with [merged files](a-year-of-files.md#what-is-left).
3. **A load** took 96 s for `fleet`, where DuckDB took 37 and ClickHouse 50 for one table. For `long` it took 33, against 20 and 14. Those are single runs that overlapped others. Ours writes three copies, through a gateway and the log, and rewrites them only once the archive is finished.
4. The notices of HTTP are not rehearsed. Live datasets, the other interfaces, and the live p99 beside scans and analysts were not timed.
