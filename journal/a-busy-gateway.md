# A busy gateway

## The problem

In `uneven` the busiest gateway takes about 8 million records a second, for 20 groups. Its one thread could not: every read
was refused. Once [a record cost less](cost-of-a-record.md), it kept up at 86% of a core, which is no slack at all. The median
answer took 6.8 ms and the p99 44.

We expected to find the cost in the layer around the core, in hand-offs and verdicts. A source is polled in place and verdicts
are passed by reference, so there was none. 46% of the thread's time was in the kernel, and another 7% in copying: each batch
goes into three sockets, and on one machine the sender also runs the receiver's half of TCP and wakes it.

## Options

| Option | What it takes |
|---|---|
| A core for each share of the groups | Every record is copied to another thread. A sensor's move and a record's causes cross cores, and verdicts come on several threads, which the interface does not allow. |
| Threads that only send and receive | A batch is already encoded once into shared bytes, so nothing more is copied. The protocol allows any message to be delayed or reordered. |

We built only the second (d79160c). The core is unchanged, and sees a network. It has no such threads until its sensors declare
3 million records a second, so the reference load's gateways pay for no hand-off.

## Results

`bench scenarios/uneven.toml` at full size on 32 cores, single runs of 4 s. The p99 of the last two rows includes waits for
memory that had [another cause](many-pictures.md).

| Sending | Answer lag p50, ms | p99, ms | Gateways' cores |
|---|---|---|---|
| On the core's thread | 6.8 | 44 | 6.2 |
| On other threads | 3.1 | 9.8 | 7.0 |
| The same, kept to the core's pair of cores | 3.2 | 14 | 7.1 |

The busiest core's thread is now 40 to 60% busy. [Performance](../docs/performance.md) has the current figures.

## What is still wrong

The rate is the declared one, so a gateway whose sensors declare none keeps to one thread. Its count of connections and bytes
in `/metrics` leaves out the other threads'. And that gateway is still the last to seal in four answers of five. The p99
of six runs of 10 s, on successive commits, was 6.3, 4.8, 4.9, 5.6, 8.4 and 5.3 ms, so the goal of 6 is not met in every run.

## Busy at a third of the rate

In `real-paths` and `many-sensors` a gateway declares 2 million records a second, and its thread was over 80% busy, since they come in no order. So the declared rate was the wrong
test, and it was wrong the other way too: for one group of 6,000 sensors, waking a second thread cost a seventh more CPU than the sending that it took over. Now the rate counts only with three groups
for each thread, and any gateway whose core ran for 65% of the last second gets one (c93e153). The replicas then stop sending rows to the connection that it has left.

We first tried to make such a record cheaper. Fetching its place and its line ahead gave 5%, and [ragged runs](cost-of-a-record.md) for sensors in any order gave 5% more in `many-sensors`. In `real-paths` they
only made up for a stricter seal. We had hoped for a quarter: the misses moved elsewhere. In turn on 32 cores, runs of 4 s, with [fewer batches](a-crowded-machine.md) too:

| p99 ms | cc60870 | 704d4e0 |
|---|---|---|
| `real-paths`, 25 groups, `lateness` 30 ms | 73, 94, 69 | 42, 34, 34 |
| `many-sensors`, 50 groups | 59, 94, 87 | 18, 12, 12 |

Most of the first row is the second thread. With and without it, one build had 41 and 55 ms against 79 and 87, for a core more in all.

**We took that thread back** (5574446), so those two rows no longer hold. With it, [300 nodes on 20 hosts](long-runs.md#the-third-attempt) did not recover from a stall. We had
tried it only on one machine, and never with a frozen host. Without it, `many-sensors` at 50 groups has 29, 20 and 25 ms.
