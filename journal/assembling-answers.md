# Assembling answers

## Pictures

A picture of 40,000 sensors is 3 MB of columns from 100 parts. Merging them after the last has come would put all of
that copying, and the page faults of a new table, on the answer lag.

But one picture nearly always has the same sensors in the same groups as the one before. So the reader keeps the last
picture's *shape*: where each part's rows went. A part that still fits is copied to its place as it arrives, on the
thread that received it, into a table that an earlier picture has finished with. Places are disjoint, so that needs no
lock. If any part does not fit, the general merge runs and makes the next shape. The guess can cost time but never
change an answer: both ways end in the same `place`.

One case nearly broke that. A sensor that has moved has a record in two groups, and the later wins. The sensors of
both parts can be unchanged while the winner changes, as when it moves back. So the shape remembers the losers, and
each is compared again. Removing that comparison fails `PicturesAreRightWhetherOrNotTheLastOnesShapeFits`.

`bench` reports assembly, from the last part to the whole picture, at 0.00 ms (p50) and 0.01 ms (p99) for 30 groups.

## A shape that changes

One sensor's first record threw the shape away, and the next was built row by row after the last part had come, from parts that were all decoded again. `real-fleet`'s breakers do that to a quarter of its pictures.
A read of an older instant replaced the shape too, so the next live picture paid again.

Now a shape shares each unchanged part's ids and layouts with the one before, and is merged by runs of ids. The rows that are placed shift along the same table, and only the changed parts are filled in.
One constructor serves both this and a first picture. A part that has a moved sensor's old record, in either shape, is decoded and placed again, since its winner may have changed.

A small program fed 100 parts of 40,000 sensors to the reader, three times each way in turn, on a crowded machine. These are ms of CPU time from the last part to the whole picture.

| The picture | Before: median | p99 | After: median | p99 |
|---|---|---|---|---|
| Has the same shape | 0.006 to 0.008 | 0.02 | 0.006 to 0.008 | 0.02 |
| Has a sensor's first record | 1.15, 1.43, 1.50 | 1.6 to 2.2 | 0.17, 0.14, 0.18 | 0.23 to 0.27 |
| Follows a read of an older instant | 1.09, 1.08, 1.40 | 1.6 to 1.8 | 0.006, 0.006, 0.007 | 0.01 |
| Has a first record, where ids take turns among the groups | 3.2, 3.4, 4.1 | 5.4 to 5.6 | 2.9, 2.9, 3.0 | 3.6 to 4.7 |

We had expected 3 ms for the second row, from a run at 12,400 sensors. This program has warm caches and one layout, so it may flatter both sides.
Ids that take turns gain little, since each row is then a run. Placement gives a gateway's sensors neighbouring ids, so we left that.

The test against a picture that is built from nothing found that an empty part kept the layouts of the part that was decoded before it. So it did not fit its own outline, and a group with no rows could cost every picture its shape.

Not built: copying the placed rows into a second table, which touches twice the memory; and keeping no shape at all for older instants, which would make each picture of a playback splice.
One older shape is kept beside the latest, and a read takes whichever was found nearer to its instant. The guess is made when the first part comes, because a subscription asks up to 200 ms ahead.

## Ranges

Each group's pages are decoded on the network threads, and merged on the caller's by runs: sensors that report in step
give 400 rows for each step of the heap.

We first sized pages for the reader's memory alone: 5,000 records for each of 100 groups, three at a time. A profile
of the *nodes* showed about 370 ns for each record, because a block is stored in slices of 25,600 records, and each
slice was decoded five times over. Pages of 15,700, two at a time, cost the reader 110 MB more.

| One second of Tidewater, `range --format raw` | From the log | From blocks | Reader's memory |
|---|---|---|---|
| Pages of 5,242 | 1.03 s | 1.16 s | 180 MB |
| Pages of 15,728 | 0.87 s | 1.01 s | 290 MB |

These are single runs on a busy machine. The limit now is the one merging thread, which copies 76 bytes a record.

## Into Python

Streaming a range into NumPy first ran at 32 M values/s, a quarter of the command's rate. We blamed growing vectors, and
replacing them gave only 42. The profile then showed two other causes. The catalogue held six equal lists of
channels as six schemas, so every read took the slow path for mixed sensors. And every chunk was fresh memory, which
the kernel had to clear. With schemas compared by content, and a chunk's memory used again once Python drops it, the
rate is 240 to 280 M values/s.

pybind11 2.10's NumPy support corrupts arrays under NumPy 2, so the module exports plain buffers and Python views
them. A record's values are a NumPy structured type as they stand, so a channel is a strided view and not a copy.
