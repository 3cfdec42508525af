# The gateway's share of a record

**The problem.** On `real-fleet` a gateway's process took about 490 ns a record, and the whole system may take 520 to 650. The aim was 60 ns of its own user time. **That aim is missed.**

**The method.** `freezeframe bench SCENARIO --groups 2 --seconds 4` under `perf record`, with one gateway and 800,000 records a second. `real-fleet` had no rewriting and no reader of ranges, and five chains a second, which is
two groups' share. Each run had four cores, on a machine whose others ran dozens of compilers. One build differed by a fifth between runs, so counts are firmer than times.

## The roofline

| For a gateway | The least | Before | Now |
|---|---|---|---|
| Batches a second in each stream, at 100 pictures a second | 100; the floor cuts 200 | 233 to 260; 330 in lock step | 180 to 225 |
| Waits a second | About 800: a cut, and three acks, for each batch | 5,400 | 1,740 |
| Copies of a record's values before the socket | 2 | 2 or more | 3: its table, the sheets, the body |
| Work on the record | 8 to 17 ns (`grid.cc`, warm) | About 100 | About 75 |

**A wrong figure.** [The plan](the-record-path.md) put a group at up to 800 batches a second. That counted a replica's writes to files, of which we measured over two for each batch.
And `--groups` does not scale chains: at two groups, all 200 a second took a stream from 244 batches to 363.

## What each change gained

| Change | By itself |
|---|---|
| For a while after an awaited batch the period is 7 ms, not 4, so one batch comes between two pictures | In lock step 330 batches a second became 190. The median ack went from 1.6 ms to 3.2, and the median lag from 0.7 to 0.9, since the awaited batch is larger. |
| A source may gather for 2 ms, except from just before an awaited seal has lately been reachable | With the above, 5,400 waits a second became 2,200, and the kernel's 200 ns about 150 |
| No wake-up for a gap that runs out, unless a picture or a caller waits | 2,140 waits became 1,740 |
| The benchmark's sensors are drawn a class at a time, and their verdicts are folded as they come | 95 ns became 60. Records, arrivals and values are the same, but within a quarter of a millisecond they are now offered class by class. |
| One path: no frames and no runs, but a row of one cache line for each record | Judging and keeping went from about 50 ns to 36 |
| A batch is encoded from those rows, after one pass of a counting sort | 25 ns, where columns, three passes and the same encoder took about 48 |

| The gateway's process, ns a record; two runs each, in turn | Its own | Simulated sensors | Kernel | All |
|---|---|---|---|---|
| `real-fleet`, before (bc05b3a2) | 199, 194 | 97, 94 | 206, 195 | 502, 482 |
| With fewer batches and wake-ups, cheaper sensors, and streaks | 217, 247 | 61, 67 | 159, 156 | 437, 470 |
| With one path (07c88da9) | 134, 171 | 49, 64 | 124, 142 | 307, 377 |
| `tidewater`, before | 102, 100 | 17, 17 | 182, 173 | 302, 290 |
| With fewer batches and wake-ups, and streaks | 112, 98 | 17, 14 | 127, 105 | 256, 218 |
| With one path | 111, 128 | 14, 14 | 110, 117 | 235, 260 |

So sensors in lock step pay about 15 ns for losing their frames, and gain more than that from fewer batches. Frames are in the history up to 07c88da9.

## What failed

- **A period of 7 ms for everyone** (662b28cb). A replica learns of a delivery from the next batch, so with no reader its frontier is two periods old. A test saw 15 ms, where it allows 10.
- **One period for all of a gateway's groups,** so that they share wake-ups. It left some gateways always at the longest. We saw no gain with two groups.
- **Fetching sensors ahead only when there are thousands.** With 800, over half of the door's time was two cache misses, presumably because the thread sleeps and changes cores. All are fetched ahead now.

**Whole rows against partly filled ones** was not built. A batch holds streaks of each sensor, so it has no rows to wait for.

## Where the rest goes

Of about 175 ns of its own, 26 are judging and keeping, 13 fetching sensors, 24 encoding and 9 verdicts. Most of the rest is flat: hundreds of functions that run once for each turn or message, on a cold cache.
That part, and the kernel's, should fall for each record as a gateway gets busier. The next steps are not to wake for an ack that nobody awaits, and to give verdicts from the body, so that one table stays warm.

A record that overtakes another still waits in a line, as about 200 bytes on the heap. `real-paths` takes about 250 ns of its own for that, and `paths-and-drift` 290.

`write` (400,000 lines, 1.2 to 1.3 s of CPU against 1.3 to 1.4) and `import` (a million rows, 0.55 to 0.70 s against 0.66 to 0.75) gain little. They spend their time parsing.
