# A crowded machine

## The problem

At full size, 300 nodes took 28 cores of 32 where 0.1.0 had taken 24, and the p99 was 7 to 62 ms against 7. We expected to find work that had been added to a node's
turn: side streams, the watch for causes, rests, or more messages.

There was none. At 10 groups, a node of each version made the same calls each second:

| | Wake-ups | Receives | Sends | Writes to the log |
|---|---|---|---|---|
| 0.1.0 | 529 | 466 | 560 | 647 |
| cc60870 | 545 | 478 | 566 | 651 |

## Measuring on noisy machines

One build took from 2.1 to 2.6 cores in runs a minute apart, and the machines have no counters of cycles. So we ran all the variants **at the same time on the same cores**, each
with a few groups. Whatever slows one then slows all, and equal variants agreed within 3%. That is good for CPU time, and says little about lag.

## The cause was the addresses

0.1.0 was linked statically. 0.2.0 uses the system's libraries, so each process has its code at a random address. Nodes' cores, 7 groups each, in two such rounds:

| Build | Cores |
|---|---|
| As it is | 0.96, 1.00 |
| With the C++ library linked in, and all symbols bound at the start | 0.96, 0.98 |
| With the C++ library linked in, and not position-independent | 0.85, 0.87 |
| As it is, under `setarch -R` | 0.84, 0.86 |
| Static | 0.89, 0.86 |

So [the old guess](scheduling.md#static-linking) was right: what matters is that the processes of one core have the same addresses, and calls through tables cost nothing. We could have built the
program for a fixed address. But then every real node would lose a defence, for a gain that only a machine with ten nodes on a core sees. So `bench` alone turns the
randomising off, for its own children (9d341d1).

## Fewer wake-ups

A wake-up with no work at all costs 5 to 20 µs on these virtual machines, and then everything that the turn touches is cold. No function of ours had 4% of a node's time. So we counted
turns instead.

| Change | Effect, side by side |
|---|---|
| An unawaited period of 8 ms in place of 4 (68a669a) | 12% less CPU in all. At 12 ms, 19%. |
| Heartbeats and upkeep wait for a turn that a batch causes (6446722) | Nodes 14% less |
| The digest reads a batch where it lies (59372c0) | Nodes 3 to 9% less, at 6,000 sensors a group |

A fifth of the wake-ups were a node's own timers, and its peers' Hellos and rows, which came apart. They had looked too rare to matter.

**The fixed 8 ms lost.** It doubled the wait for acks on an idle machine too, and the tests of a takeover and of a move saw stalls of 21 and 18 ms. Now the period is eight times the usual wait for an
ack, from 4 to 8 ms (a2a669b). Slow acks mean that cores, disks or links are short, which is when fewer batches are worth their price. A pair keeps to 4.

Old and new in turn on 32 cores, runs of 4 s:

| `tidewater` at 80 groups | Cores | p50 ms | p99 ms | Ack, p99 ms |
|---|---|---|---|---|
| cc60870 | 25.3, 25.1, 25.4 | 3.5, 3.5, 3.6 | 5.2, 6.1, 6.6 | 5.5, 5.5, 5.6 |
| 704d4e0 | 20.4, 19.9, 20.7 | 3.6, 3.4, 3.6 | 6.2, 6.4, 5.9 | 9.4, 9.3, 9.5 |

## Why a fifth less CPU gave no less lag

We had taken lag for a matter of slack alone. Slack decides whether a load fits: at full size, 9d341d1 had p99s of 94 ms and more where the 8 ms period had 11 to 36. But below that,
lag is the time that the machine needs for the awaited batches, which all come at once. Each core has ten nodes and most of a gateway, and an awaited turn takes about 200 µs. What we removed was the work
*between* those bursts, and the awaited batch even grew. To go under 5 ms on these machines, that turn itself must get cheaper.

## What failed

The first rows were tried side by side. The others are two or three runs at full size on a busy host, where the usual placement had p50s of 6.1 to 9.3 ms.

| Tried | Result |
|---|---|
| mimalloc; jemalloc or glibc with huge pages; a larger thread cache | No gain |
| Receiving frames of 4 or 16 kB in place, as those of 64 kB are | Within the noise |
| Cores of their own for the gateways | p50 6.9 to 68 ms, and no better seals |
| Gateways at a higher priority than nodes, again | p99 146 to 257 ms |
| One core for each process, or four | No better than a pair |
| Unawaited batches later, so that the awaited one is smaller | p50 7.3 ms at best: they are still being stored when it comes |

One was kept: the edge's step is put off while a live read waits (71ac5ac). It had a p50 of 5.4 ms twice, and fell behind in a third run while the host was at its busiest.

## Other ways to share out the cores

`bench` cuts the processes, in their order, into pairs of cores with equal work. A large gateway can put a pair a seventh over the mean, and the work counts rewriting, which is not pinned. We suspected both of setting the tail. These are p99s in ms, one run of 4 s each, in turn on a quiet AMD machine.

| Placement | `tidewater`, 100 groups | `real-fleet`, 70 groups | The same at 85, with a cheaper build |
|---|---|---|---|
| As it is | 14.9, 17.7 | 17.4, 12.8; and 15.7, 8.2 with a fixed period | Refused, 45, 33 |
| Gateways first, and then nodes poured in order up to one level | 16.3, 13.9 | 15.4, 8.4 | |
| The same, counting only live threads | 18.2, 14.5 | 13.0, 8.8 | |
| The same, with gateways counted at 0.55 | 16.6, 13.4 | 13.5, 7.7 | 20, 71, 48 |
| Each process on the emptiest pair, away from its gateway | 12.7, 11.9 | 12.3, 9.7 | 34, 43, 57 |

The last row may gain a fifth in lock step, and costs 3% more CPU. No row is better for the fleet than runs of one row differ, so the placement stays.
A fixed period between pictures of 7, 10 or 14 ms gave the fleet 1,026, 993 and 931 ns, with p99s of 8.2, 9.8 and 11.6, in the quieter round. So the pacer goes on choosing.
