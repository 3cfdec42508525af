# One sensor for an hour

## The problem

At 1,000 records a second, an hour of one sensor is 3.6 million records, which are 54 MB spread over 3,900 blocks. Reading them cold
took 2.5 s against a goal of 100 ms, and a summary in 1,000 points took 114 ms against 20. [The layout](history-layout.md) had put that
down to "two reads for each block", and had concluded that only merging blocks into larger ones could help.

We began by timing the disk itself, with reads scattered through a cold file:

| Size of a read | One after another | All announced first (`posix_fadvise`) |
|---|---|---|
| 1 kB | 56 µs | 6 µs |
| 15 kB, one sensor of a block | 61 µs | 12 µs |
| 115 kB, a band of eight | 128 µs | 75 µs |

So the number of reads was not the obstacle, only waiting for each in turn. And once they overlap, the bytes count: a band of eight
can never do better than 290 ms an hour, and a band of one could do 47. The same table shows why a band of one had looked so bad for
pictures. Its 400 tiles took 25 ms because they were read one after another; announced together, they should take 2.4.

## Options

| | For | Against |
|---|---|---|
| Merge 16 blocks into one, by sensor | A sixteenth of the reads | Everything is written a third time, and repair moves 90 MB at once |
| A new block with two levels of contents | One small table to read | A new version, so during an upgrade an old replica could not copy from a new one |
| **Narrow bands, and say in the index where each lies** | One read for each block, of just the sensor | A picture makes 400 reads in place of 50 |

Only the last was built. With a band for each sensor, a block's table of contents is 72 kB, five times the records wanted. But the index
above it already has a part for each sensor, with its totals in each child. That part now also gives the offset, size and checksum of those
records, a **strip**. The field is at the end of its struct, so the format is still version 1. We ran the released code on new files, and
it reads them and builds on them. While testing that, we found that the released fixture has no index at all, and added two that do.

A band is now as many sensors as fit 16 kB, not a fixed number, so a group of 4,000 slow sensors does not make a picture 4,000 reads.
A busy sensor gets several strips in a block, each with its own totals, so the edge of a summary's window decodes about 4,096 records at most.

## What each step gained

An hour of 400 sensors, 20 GB, in `storage-bench`. Commit e23a189 is the first row.

| | One sensor, cold | Summary, warm |
|---|---|---|
| Bands of eight, one thread | 2,500 ms | 114 ms |
| Strips, announced together, and eight threads | 137 ms | 15 ms |
| The next page is announced while this one is encoded | 104 ms | |
| Three later runs of much the same code | 125 to 135 ms | 11 to 14 ms |

Run in turn on a busy machine, the last two builds were alike, so we put their difference down to the day, and the gain from reading ahead is uncertain.
Both reads need idle cores: with all of them taken, the hour took 450 ms.

The work of one read is cut by time: a range at the ends of indexes, a summary at the ends of windows. Each share is the old serial
code on a shorter span, so the simulator runs them one after another and needs to know nothing of threads. The totals only guide the cuts.
They leave out NaN, so they cannot be trusted to bound memory, and each share stops by itself.

We guessed that encoding the page, which stays on one thread, would be the limit. Timed, it was 0.8 ms of a page's 4.1, and the disk was
idle throughout, which led to reading ahead.

Exact sums had a branch for each value, and for doubles a loop as well. Now 64 values that are alike in size are each cut into a high and
a low part, either of which sums exactly in any order. Others take the old way.

## What it cost, and what is left

A warm picture from a block went from 0.26 ms to 0.65, and more than half of that is in the kernel. The files are 1% larger for a group of 400, and
the same size for the real recordings. History written before this keeps its old speed.

The earlier figure of 15 ms for a warm picture at 20 GB was a fault of the benchmark. This machine drops pages that nobody has read for a
while, so those reads were cold. A warm read is now made twice, and the second is timed.

We later tried announcing the next page before this one is read, and two pages ahead. On 20 minutes of history, three runs each in turn on a busy machine, the
medians were 63, 55 and 70 ms as it is; 64, 53 and 77 earlier; 59, 54 and 72 further; and 63, 57 and 69 with both. So the disk is not what a page waits for, and neither was kept.

The 100 ms are still missed, and that is at the replica. A reader must also receive and decode 130 MB, a page at a time.
Asking the three replicas for a third of the span each would be the next step. And in a group of 4,000 sensors, a slice is
16 pages of a wide range. Decoding it in pieces of time halved the cost, but each page still reads all of its bytes.

A later profile of the cold read, over 15 minutes of history, was flat: over half in the kernel, which opens each block and submits one read, and no function of ours above 5%. We changed nothing.
