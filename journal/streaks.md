# Streaks

**The problem.** A batch was a table with a row for each record, in order of arrival. A replica had three shortcuts for tidy batches: a view of one layout, batches that supersede others, and pictures that are one round.
One missing record or a second layout closed all three. Each replica then decoded the batch twice, and looked up each record's sensor for claims, last keys and pictures. See [the record's path](the-record-path.md).

## The options

| | For | Against |
|---|---|---|
| A grid of ticks by sensors, and a list for the rest | The least work in the tidy case: `floor/grid.cc` checks and digests in 3.1 ns, with a cheaper hash than ours | Two forms, so every consumer is written twice. A gateway must know each sensor's period and phase. Lists of sensors need a cache of checks. Blocks and ranges need a transposition. |
| Streaks: each sensor's records together, with seq, stamp and time as lines | One form, in which an irregular record is a streak of one. Nothing need be known beforehand. Every consumer wants one sensor's records together. | A head of about 9 bytes and one step of work for each streak. A slow sensor has one record in each. |

The plan was grids. **Only streaks were built,** so the grid's figure is the floor's program and not this store's. At 5 ms a batch, a streak has five records, and the work for each streak turned out too small for a cache of checks to be worth having.

A line with no wobble was the first idea. At 4,800 a second the period is not a whole number of nanoseconds, so streaks would have had two or three records. A signed byte for each record absorbs that, and is left out where it is zero.
A residual column of any width was the second. One lost record would then have widened it for the whole sheet.

## What each step costs

Batches of 4 ms of one group of `real-fleet`: three layouts, 0.1% lost. The best of 200 passes, with warm caches.

| Step | ns a record |
|---|---|
| Encoding from a table in order of arrival | 12.7 |
| The checksum | 0.5 |
| Checking the sheets, done twice | 1.5 |
| The digest | 5.6 |
| Last keys | 3.4 |
| The picture or checkpoint: the newest batch, and each older one | 3.5, 2.0 |
| Expanding to a table, for readers that want one | 5.5 |

The log takes 27.4 bytes a record on `real-fleet`, where it took 38.6. A sheet's fixed part is about 55 bytes more than a table's, so a batch of a few records is larger.

## The digest was not in vectors

Its comment said eight records to an instruction, and the function was compiled for AVX-512. The first profile showed 42 ns a record, and the object code had three vector multiplications and 130 scalar ones.
With the compiler's vector types, and eight chains abreast:

| | Before | After |
|---|---|---|
| From streaks | 19.5 | 5.6 |
| From a table | 18.1 | 4.0 |

That step alone gains 14 ns on each replica at receipt, and as much again in rewriting. The digests are the same bit for bit.

## Two smaller steps

On a busy machine every figure above is about 1.7 times as large. These were measured there.

- **An older batch needs only its column of sensors,** since a row that is newer than the whole sheet cannot lose. That took it from 3.1 ns a record to 0.9.
- **The digest is kept in two parts, up to the batch's seal and past it.** A checkpoint is mostly at a seal, so the batch that it cuts is not hashed again. The second sum costs nothing that could be measured.
  With two streams in a group, the other stream's batch is still hashed again.

Both have since changed: see [the nodes' share](the-nodes-share.md).

## Many slow sensors

With `unaligned-many-sensors`, every streak has one record, and a batch has a seventh of 33,000 sensors. The first version dropped the old prefetches, on the guess that sorted sensors would let the hardware do it. That was wrong.
Samples of one run each of two groups, on a busy machine, as multiples of the digest's in the same run:

| | No prefetch | 16 streaks ahead |
|---|---|---|
| Last keys | 2.4 | 1.2 |
| Checkpoints and pictures | 1.6 | 1.4 |

The picture gains little, since its row lies in ten columns. A picture kept by rows would touch two cache lines; it has not been tried.

## Older nodes

A writer sends sheets once a row of each replica has shown this release. If a replica is down when a stream opens, the stream sends tables until that replica is heard or replaced.
That costs a conversion at the gateway and two at each replica, estimated from the figures above at 90 ns a record, in just that group.
