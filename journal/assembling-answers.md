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
