# Runs in the gateway, and gathering for everyone

**The problem.** A gateway's process took 335 ns a record of `real-fleet`, with the benchmark's sensors and verdicts. The aim was 130. **That aim is missed.** This follows [the gateway's share](the-gateways-share.md).

**The method.** Two builds ran at the same time on the same four cores, each with five groups and two gateways of `real-fleet`, no rewriting and no reader of ranges. Equal builds then agree within 2%.
Runs in turn differed by a fifth, since the other cores ran compilers. Profiles are by `perf record` on the clock, since the machine has no counters.

## The roofline

One gateway takes a million records a second, for three or four groups. A busy core of this machine runs about 9 instructions in a nanosecond. A line that has left the cache costs 2 to 4 ns in a stream, and tens if it is waited for.

| ns a record | The least | Before | Now |
|---|---|---|---|
| The kernel: 1,700 sends and 1,500 sleeps a second, at 25 to 30 µs each | About 45, with one batch for each picture | 90 to 110 | The same |
| Own code for each turn, batch and message, on a cold cache | About 20 | About 80 | About 70 |
| Judging and keeping a record | 7, or 60 instructions | 34 to 39 | 31, and it now finds the streak too |
| Encoding | 3 | 27 to 30 | 19 |
| Verdicts: 60 bytes of columns | 3 | 8 | 5 |
| The benchmark's sensors and verdicts | About 15 | 56 to 65 | 39 |

So over half is not work on records at all, and only fewer batches would reach it.

## What each change gained

| Change | By itself |
|---|---|
| Sources gather for up to 4 ms, if their records say how long they have waited | 345 and 325 ns became 250 and 235. The benchmark had asked for 2 ms already, so this is what users gain. |
| Streaks are found as records come. A record is a row of 24 bytes and not 64, and a cut sorts runs and not rows | In lock step, 66 ns of work on a record became 53. Verdicts now come by sensor, so folding them takes the benchmark 4 ns and not 8. With 66,000 slow sensors every run is one record, and cutting and verdicts rose from 50 ns to about 90. |
| A trusted clock is watched less often in a large group | 80 ns became 19 with those 66,000 sensors. Their clocks' reports rest on fewer samples. |
| The benchmark sends sensors with like paths together, and samples its histogram of acks | 24 ns became 15, and 5 became 1. The records and their arrivals are the same. |
| A line that has emptied serves the next sensor that is overtaken | Finding and tidying lines fell from 17 ns to about 4 on `real-paths`. |

## All together

The gateway's whole process, in ns a record, one run of each pair. The later build also has other changes, to the nodes and to the pacer. It cuts about 205 batches a second in a stream, where the earlier cut 175 to 195.

| One or two gateways' share of | Before (5f0199f6) | After | Lag before, p50 and p99, ms | After |
|---|---|---|---|---|
| `real-fleet`, before the pacer's changes | 250 | 225 | 4.3, 5.7 | 4.2, 5.8 |
| `real-fleet` | 255 | 250 | 4.5, 6.1 | 4.4, 6.3 |
| `tidewater` | 155 | 150 | 2.0, 3.3 | 1.7, 3.2 |
| `clock-drift` | 175 | 165 | 2.3, 3.5 | 2.1, 3.3 |
| `real-paths` | 315 | 305 | 36, 58 | 33, 36 |
| `paths-and-drift` | 365 | 345 | 39, 61 | 33, 36 |
| `unaligned-many-sensors` | 345 | 280 | 67, 239 | 6, 63 |

**So the whole gained far less than its parts suggest.** At 300 nodes, in one run each beside other work, gateways took 210 ns on `real-fleet` without rewriting, and 142 on `tidewater`.

At full size on 32 cores, with other tests still running: one run of 3 s each, with no rewriting and a retention of 1 s, except that `unaligned-many-sensors` kept its own.

| | Gateways, ns | Nodes, ns | Lag p50, p99, ms | Refused |
|---|---|---|---|---|
| `tidewater` | 172 | 342 | 4.5, 12.3 | 0 |
| `clock-drift` | 175 | 333 | 3.9, 6.7 | 0 |
| `uneven` | 170 | 348 | 4.3, 9.8 | 0 |
| `real-paths` | 286 | 412 | 52, 126 | 0 |
| `unaligned-many-sensors` | 380 | 724 | 15.0, 30.6 | 0 |
| 80 M a second in 20 groups | 138 | 164 | 5.6, 12.6 | 0 |
| 120 M a second in 20 groups | It collapses, and the gateways fill the machine | | | All |

Lock step is still dearer than with the frames of 0.6.0: with 4,000 sensors in one group, 130 ns against 108. Letting such a stream's batches grow from 11,000 records to about 20,000 then took 10% off the gateway and 17% off the nodes, for 0.5 ms of lag.

## What failed

- **An estimate of the seal's delay that rose by a sixteenth with each picture.** With devices at 60 frames a second it overshot, and gathering added up to 4 ms to the median lag. It is now the least of the last 16 to 32.
- **Fetching each sensor 16 records ahead,** in place of a pass for 128. It gained nothing.
- **Finding a sensor's run through its last row** (never committed). The guess was that a row which is a millisecond old is still in the cache. The two misses took the door from 27 ns to 96. The run's end now lies with the sensor.
- **A turn that only takes rows,** and polls no source (in 7b43f529). Half of all turns are for acks, but it gained 2%. And the seal's p99 rose from 4.1 ms to 4.6, presumably since effects were found later.
- **Sleeping for 0.6 ms after each send,** so that acks come together. It gained 1%.
- **Whole groups for each gateway** (9e00cc07), which should leave five streams of six. We measured no gain, and groups were less even.
- **No batch between two pictures.** On four cores, gateways went from 230 ns to 202 and nodes from 378 to 325. At 300 nodes, in one run each, the gain was 8% and the median lag of `tidewater` rose from 3.5 ms to 4.1. Acks take 2 ms longer. It was left out for that.
- **Vector types through `memcpy`.** GCC 12 stored one column a byte at a time. A store through a pointer to the vector type is one instruction.

A fast device on TCP does not gather unless its path leaves room. With Nagle's algorithm it holds a frame until the last is read, so its frames could have become late.

## Other ways of writing

`benchmarks/writers/time_writers.py`, on the same busy cores. The figures are the writer's CPU for each record.

| | Before | After | |
|---|---|---|---|
| Python's `append` | 10.8 to 11.7 µs | 6.3 | Each append woke the gateway's thread. In a flood it now comes by itself. |
| `write` | 3.5 to 4.8 µs | 2.7 | The library's lexer copied each byte twice, and converted numbers that are wanted as text. Tokens were formatted in three steps. |

`import` takes 1 µs, mostly to parse and to touch fresh memory. A record with an automatic key takes about 0.6 µs from C++ or `append_many`, against 0.2 for a counted one, since it passes every rule of the stamper. Neither was changed.
