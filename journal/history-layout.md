# How history is laid out

## The problem

Two reads pull in opposite directions. A picture wants every sensor at one instant, and a fault study wants one sensor
over a long time. The log of batches is perfect for the first and the worst possible layout for the second. It is also
large, and a start has to read all of it.

Figures here are for one replica with 400 sensors at 1,000 records a second, from `storage-bench` on a virtual disk. The
machine was busy with other work, so they are good to a factor of two, which was enough to choose by. "Cold" means after
`posix_fadvise` has dropped the files.

## The log, or columns

Both are in the product, and the benchmark's `--keep-log` turns the rewriting off. With one minute of history:

| | Log | Blocks |
|---|---|---|
| Bytes a record | 28.0 | 15.2 |
| Picture, warm / cold (median) | 0.02 / 0.15 ms | 0.28 / 3.4 ms |
| One sensor over the minute, warm / cold | 580 / 900 ms | 14 / 35 ms |
| Summary in 1,000 points, warm | 530 ms | 14 ms |
| Start, cold | 630 ms, growing with the history | 40 ms, level |
| Background work for each record | 7 ns | 120 ns at best |

The log gives pictures 15 times faster, but blocks are within the goal there, and the log misses every other goal by a margin
that grows with time. So recent history stays a log and the rest is rewritten. The 120 ns are 5% of a core on a real node,
but 14 cores when 300 nodes share a machine. That is why a dataset with a retention of a minute or less is not rewritten.

Rewriting has since become a quarter cheaper (188 ns to 139 on a slower machine, by the median of three runs). Each record had been copied five times on its way to the packer, into tables that grew
afresh for each slice; now it is copied twice, into one that is kept. What is left is spread thin: packing is a quarter, and nothing else a tenth.

## How wide a band is

This was the first answer, in commit e23a189. [One sensor for an hour](one-sensor-for-an-hour.md) tells why it was wrong.

A block is a grid of slices of time by bands of sensors. The band's width sets the balance between the two reads. Medians, and the
picture's p99:

| Sensors in a band | Cold picture | Its p99 | One sensor, warm | One sensor, cold |
|---|---|---|---|---|
| 1 | 25 ms | 80 ms | 11 ms | 81 ms |
| 4 | 6.1 ms | 32 ms | 12 ms | 33 ms |
| **8** | 3.4 ms | 14 ms | 14 ms | 35 ms |
| 32 | 5.2 ms | 21 ms | 17 ms | 106 ms |

We expected one sensor to a band to be best for one sensor. Cold, it was no better than 8 (the 81 ms is mostly noise from the
disk), because the cost is two reads for each block, whatever their size. Only 8 met the goal of 20 ms for a cold picture.

That cost for each block seemed to be why one sensor over an hour missed its goal of 100 ms at this rate: an hour is 3,600 blocks and 3.6
million records. Merging old blocks into larger, sensor-major ones would fix the reads, at the price of writing everything a
third time and of a slow picture. We did not build it.

## No catalogue in memory

A list of blocks grows without end: a million for a full disk. Instead, each 16 blocks get an index file, and each 16 indexes
another, and the base lists only the roots. An index also holds each sensor's totals for each child, so the same tree is the
time index, the summaries at every scale, and the way to skip blocks that lack a sensor or a key.

A first sketch kept totals in each block too. For a real file of 133 rows and 24 channels they would have added a tenth to
its size, so a block's totals are only in its parent.

Windows of a summary are exact, not rounded to the tree as BTrDB's are, since a report must be able to cite them. The price is
that each window's edge decodes one strip of one sensor. The mean must have the same bits on every replica, whatever was grouped
with what, so sums are kept exactly, as Shewchuk's expansions.

## Files are named by their contents

Cuts depend only on the batches, so replicas write the same blocks. Naming a file by its checksum then makes three things one
mechanism: repair asks a peer for a name, a copy skips the names that it has, and a parent vouches for its children. Replicas can
still differ, for instance after a change of retention. Nothing relies on their agreeing: if no peer has the name, the replica takes
a peer's whole base.

A copy was first paced at a fixed rate, to spare the live path. The simulator found seeds in which the group ingested faster than
that, and the copy chased the base for ever. Now each further round is less polite.

## Remembering rejections that have expired

A retry must never get a second verdict, but a rejected record expires with its batch, whatever its own time. The first cure kept
each sensor's greatest such key in the base, and refused everything at or below it. That was worse than the fault. One frame with a
wild time has a wild key, and one retention later every new record of that sensor would have been refused, for ever.

Keeping the exact keys would be right, but has no bound. So a key is left out if the sensor has saved a lower one since. Its retry
is then judged afresh, which changes no picture that was already stable. A sensor that sends only wild keys for longer than the
retention is still refused afterwards, with the reason, until it starts a higher session.

## A quiet group that could not be repaired

A simulated run left a damaged block unmended for good. An idle group rewrites its last batches when clock steps clog its log, up to wherever its frontier then is. So each replica had a file
of its own, and no peer could send the damaged one. The next resort is a peer's whole base, but a base never falls, and this replica's was the highest.

The asker could name the base that it needs, but that changes a message. Cutting at the last batch would give equal files, but can leave a checkpoint that pins the log. So a replica with less than a block of log,
when first asked for a file that it lacks, raises its own base to the frontier.
