# A year of files

**The problem.** Three things grew with a replica's history. Each rewrite opened the outline of every file of the late log, and `base` listed them all. The first rewrite after a start listed every file, which took 282 MB after ten days. And the tier's audit would have read 84 MB a second after a year.

**The outcome.** With a year's count of late files, none of them grows. The count of blocks that was tried is that of ten days.

## The figures

`growth-bench` runs one replica with tiny files and no syncs, here with 8 sensors and its folder in memory. It checks each picture. These are single runs, on a very busy machine. With 1% of a fully loaded group's records late, a day has 1,300 late files and a year 480,000. A day has about 86,400 blocks.

| Late files | Blocks | CPU for a late file and two blocks, ms | Read for those, kB | Peak memory, MB | The start, ms of CPU | A picture with late records, ms |
|---|---|---|---|---|---|---|
| 1,300 | 2,600 | 0.49 | 2.6 | 7.8 | 3 | 0.07 |
| 43,200 | 86,400 | 0.62 | 2.6 | 10.7 | 15 | 0.14 |
| 480,000 | 960,000 | 0.50 | 2.7 | 11.1 | 13 | 0.10 |

The start reads the log, which is at its full size from the second row on. `base` stayed at 12 kB or less. Before, the first rewrite after a start took 4.6 to 7.7 s and 282 MB, with about as many blocks as the last row. A year's 40 million blocks would not fit this machine. The audit's rate is arithmetic, and was not measured.

## The choices

| Question | Taken | Not taken, and why |
|---|---|---|
| How are late files found? | Under indexes of sixteen, each with an outline that covers its children's. | Merging them into ever larger files, which rewrites every entry several times and makes expiry rewrite gigabytes |
| How does a base know that it keeps a file beneath an index? | Such a file's `FileRef` has the span of its logging stamps, upside down. So the tier, backups and repairs test a span, as they do for blocks. | Opening indexes for each test, which blocks |
| What happens when entries expire? | The index gives way to its children when the horizon reaches its first entry. Nothing beneath an index ever changes. | Rewriting indexes |
| How is garbage found after a crash? | An empty file notes each file before that has a name, and the base lists what it has dropped. | A listing in bounded pieces, which still reads every index after each start |
| How fast is the audit? | At most 8 MB a second for a replica. Beyond that the replicas share the objects out, in other shares on each pass. | Trusting the store's own checksums, which do not show a wrong or missing object |

A note costs one more file and one more sync of a folder for each block.

A merge now writes the second format of block, and that format has golden bytes.

## What is left

- **Old blocks are not merged into large files.** A year of a fully loaded group is still about 40 million files in one folder, or objects in a tier.
- **An import does not write blocks directly.**
- A hold in the past, with a retention, leaves its late files unindexed once the horizon has passed them.
- The scrubber's pass, and the copy to a new replica, take longer as the history grows.
