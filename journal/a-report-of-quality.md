# A report of quality

**The problem.** A utility's historian gives a daily report of each PMU's availability. Here a user built one from four reads, and none gave an expected count. A day of 1,000 PMUs is 2.6 billion records, and the report should take 2 s, so it cannot read them.

## What the stored formats had

| Figure | In an index | In a rollup |
|---|---|---|
| Bad records, and each channel's bounds | Yes | Yes |
| The longest step | Yes | No |
| All records | No: a channel's count leaves out NaN, and keys need not be dense | The same |
| Unlocked records | No | No |

## The options

Only those in bold were built, so the others have no measurements.

| Question | Option | Why, or why not |
|---|---|---|
| How is it asked? | A new kind of query | Moves, classes, lost spans, revisions and pages would each need another case. |
| | A summary, one with late records, and `gaps` | `gaps` decodes the stamps of every block that has one lost frame, and on a real network that is every block. Unlocked records would need a scan. |
| | **A summary that also counts** | One pass over the indexes. Late records are counted apart in the same pass. An old node gives no counts, which the reader sees. |
| Where are the counts? | **Two more fields of an index's totals** | 21 bytes beside about 760 for six channels. An earlier release skips them, and an index that it builds has none, so no feature level is needed. Such an index is read through. |
| | In rollups too | Their rows have no room to grow, so that needs a new format and a level. Past the retention, `unlocked` and the gap are null instead. |
| How many were expected? | Rate times length | It is wrong by one for a sensor off the second's grid, so a perfect PMU would show a missing record. |
| | **Periods from the window's own first and last records** | Exact at any phase. |

The plan of channels leaves out angles and quality words. With them, a summary reads the records of every angle in degrees, and of every block with a bad record.

An index's longest step is no gap if the sensor was in another group meanwhile, or its device was in another sensor. Those few sensors, and those with no rate, go by `gaps`.

## Figures

`storage-bench quality --sensors 1000 --seconds 86400` stores a whole day of 1,000 PMUs with six channels in one replica: 2.6 billion records, with lost, bad and unlocked ones in every file. On one shared core, with the files in memory, the counts took 133 to 140 ms. In 24 windows they took 655 to 720 ms, since each edge cuts a block. They equalled an independent count for the eleven sensors that it checks. A cold disk was not timed.

Through the command, Python and HTTP, on two busy cores, the report took 67 to 118 ms for an hour of 200 PMUs, and 158 to 197 ms for a day of 1,000 sensors at a record each 10 s. One sensor took 2 to 40 ms, with the command's start. Following 20 devices took 150 to 520 ms, since their gaps come from `gaps`.
