# Where the time goes

The main job is a picture of the whole fleet on 300 machines: `scenarios/many-machines-fleet.toml`, run by `benchmarks/many_machines.py` for 10 s at a time.
That is 40 M records/s on 300 nodes of two cores, 50 pairs of gateways on 50 machines of four, ten collectors of three, and a reader.

The machines are virtual, with tunnelled links that use their cores and a least round trip of 2 ms. In the first two sittings a third of the nodes and half of the gateways lost over an eighth of a core to their hosts. In the third, only about 20 nodes and 7 gateways did. Speeds vary between runs, and processors by up to a factor of two.

**The limit** is the floor: a program that moves the same bytes over the same hops with the same syncs, and has no logic. It ran on the same machines in the same sitting, with twin collectors and parts of 6.5 kB, the store's compressed size. It waits out no lateness, which is 2 ms, and has no causes.
No run in this entry lost a record, rejected one or gave a wrong answer.

## The questions that only 300 machines can answer

On one machine a slow host is whatever we inject, and a picture waits for the slowest of ten groups, not of a hundred.

1. Where does the time go in 75510452, beside the floor and 0.10.0? What is each of these worth at that size: the majority frontier, having no standbys, and asking a collector's twin sooner?
2. The first sitting showed that chains of causes hold the last seal. What do dialling ahead, and sending likely causes unasked, gain, also when the tunnels are cold? Does a dead rack refuse any read?
3. In three rounds beside the floor and 0.10.0, is the final code within twice the floor? Where does its time go, and what does a dead rack cost it?

## Before

| First sitting, in turn, ms | Typical picture | Slowest 1% |
|---|---|---|
| The floor | 12.5, 11.5, 13.7 | 108, 59, 223 |
| **75510452.** The third run refused 475 reads. | **92, 41, 935** | **411, 133, 1,262** |
| 0.10.0 | 41, 36, 31 | 160, 197, 116 |
| 75510452 with the majority frontier. The second run refused 412 reads. | 28, 570, 35 | 137, 1,021, 103 |
| 75510452 with no standbys | 36, 39, 50 | 155, 196, 188 |
| Afterwards: the floor | 8.7 | 23 |
| 168f5f84, with [a patience that is learnt](a-pause-is-no-death.md) and the majority frontier. Traces were being copied during the first run. | 38, 28 | 78, 64 |
| The same, with no handover to the steadier gateway | 35, 27 | 70, 69 |
| The same, with calmer evictions | 32, 27 | 84, 84 |

The second run of 75510452 was traced, over 464 pictures. Times are in ms after the instant, for the typical picture.

| Phase | Half of the groups | 90% | The last | The last, in the slowest 1% |
|---|---|---|---|---|
| A gateway has sealed it | 2.3 | 4.4 | 14 | 85 |
| Two replicas have the batch | 4.1 | 6.9 | 19 | 90 |
| Two have synced it, and said so | 5.3 | 8.6 | 25 | 92 |
| A collector has two rows | 7.1 | 10.9 | 28 | 99 |
| The reader has it (ten shares) | 16 | 34 | 34 | 107 |

A group with several writers counts as sealed by the first, so the wait for the others falls in the third row.

| Cores, in the mean machine | Of | Computing | Its kernel time | The network and the rest | Stolen | Idle | Share of time with disk I/O |
|---|---|---|---|---|---|---|---|
| Node | 2 | 0.12 | 0.08 | 0.31 | 0.13 | 1.37 | 17% |
| Gateway | 4 | 0.38 | 0.13 | 0.56 | 0.35 | 2.59 | 0 |
| Collector | 3 | 0.14 | 0.14 | 0.83 | 0.43 | 1.46 | 0 |
| Reader, with the checker | 4 | 1.90 | 0.23 | 0.81 | 0.15 | 0.90 | 0 |

These are over the whole traced span. Up to the 90% mark, a group waits 4.4 ms for the lateness and the seal, 2.5 for the link, 1.7 for syncs, and 2.3 for the link to a collector. **So it is the tail,** and machines mostly wait.

### Why the last ones were last

| Cause | Evidence |
|---|---|
| **New terms with no fault** | 214 in 4.6 s, which took 20 ms at the median. The last group was in one in 41% of pictures. 168f5f84 had 2 and 4. |
| **Chains of causes** | With the terms gone, the last seal still came at 13 and 23 ms. In 48 and 73% of pictures that gateway was running, and sent batches whose seal stood still. It had been silent for most of the wait in only 10 and 3%. |
| **First contact** | Those stands had two modes, at 12 and at 30 ms, and the second grew rarer with each second of a run. An effect's gateway dialled its cause's replicas only when it first asked. |
| A writer whose link is too narrow | In the traced run that refused reads, one gateway sent on time, and its replicas had each batch 1.9 s later. It lost 1.6 of its four cores, and 1.8 in the other such run. Its standby did not take over, since it was never silent for long. |
| Slow replicas | A node that loses over 0.6 cores takes 3.8 ms from batch to row, and a sound one 0.8. Syncs were the last group's longest step in a quarter of the pictures. |
| Not the collectors | [The twins cost 1 ms at most](racing-the-twins.md). The link into the reader takes 3 to 5. |

## After dialling ahead and unasked causes

| Second sitting, ms | Typical picture | Slowest 1% |
|---|---|---|
| The floor | 9.5, 13.8, 24.5 | 18, 178, 503 |
| 168f5f84. Before the second run the gateways' tunnels had been idle for 35 s. | 23, 39, 21 | 66, 403, 51 |
| With dialling ahead. The first run had cold tunnels. | 22, 20, 19 | 207, 49, 36 |
| That, and [rare causes sent unasked](quick-causes.md#rare-questions) | 18, 18 | 104, 48 |

| The last group, in the typical picture | Sealed | On two replicas | Synced on two | At a collector | At the reader | Stands of a seal |
|---|---|---|---|---|---|---|
| 168f5f84, in the first sitting | 23, 13 | 27, 16 | 30, 20 | 32, 22 | 36, 27 | 1,347 and 1,143 |
| With dialling ahead | 7.9 | 10.6 | 13.8 | 15.6 | 20.9 | 614 |
| And unasked causes | 5.7 | 8.5 | 10.7 | 12.0 | 17.3 | 190 |

Each is one traced run, and the hosts stole half as much in the last as in the one before. A stand is two batches or more with one seal, counted over about 7 s.
Runs of 10 s flatter dialling ahead: without it a gateway also has most of its connections after a minute.

## After

The hosts of the third sitting were much quieter than those of the first, so read each row beside its own floor and its own 0.10.0.

| Third sitting, in turn, ms | Typical picture | Slowest 1% |
|---|---|---|
| The floor | 8.8, 9.0, 9.4 | 17, 28, 33 |
| 0.10.0 | 37, 18.9, 17.7 | 166, 52, 53 |
| **ef03ddd4,** which refused nothing | **16.6, 14.1, 15.2** | **40, 29, 35** |
| That, less the lateness, as a multiple of the floor | 1.7, 1.4, 1.4 | **2.2**, 1.0, 1.0 |

The second and third runs were traced, over 478 pictures each.

| Phase | Half of the groups | 90% | The last | The last, in the slowest 1% |
|---|---|---|---|---|
| A gateway has sealed it | 2.1, 2.1 | 2.3, 2.4 | 4.2, 4.7 | 12, 19 |
| Two replicas have the batch | 3.4, 3.2 | 4.2, 4.3 | 6.2, 6.7 | 13, 27 |
| Two have synced it, and said so | 4.2, 4.1 | 5.2, 5.3 | 7.6, 8.1 | 16, 28 |
| A collector has two rows | 5.5, 5.4 | 6.9, 7.0 | 9.0, 9.3 | 17, 30 |
| The reader has it (ten shares) | 10.7, 11.2 | 13.3, 14.0 | 13.3, 14.0 | 28, 47 |

| Cores, in the mean machine of the second run | Of | Computing | Its kernel time | The network and the rest | Stolen | Idle | Share of time with disk I/O |
|---|---|---|---|---|---|---|---|
| Node | 2 | 0.10 | 0.07 | 0.25 | 0.03 | 1.56 | 12% |
| Gateway | 4 | 0.32 | 0.11 | 0.44 | 0.13 | 3.00 | 0 |
| Collector | 3 | 0.09 | 0.09 | 0.65 | 0.09 | 2.07 | 0 |
| Reader, with the checker | 6 | 2.10 | 0.27 | 1.03 | 0.08 | 2.52 | 0 |

Up to the 90% mark, a group waits 2.3 ms for the lateness and the seal, 1.9 for the link, 1.0 for syncs, and 1.7 for the link to a collector. The tail from there to the last group is now 2 ms, where it was 17. The two runs had 0 and 1 new terms.

| The last group's longest step | Share of pictures | Why |
|---|---|---|
| The way to the reader | 51, 48% | All ten shares leave within a few ms of each other, and 650 kB queue in one tunnel. The last takes 4 ms from its collector, where a small message takes 1.3. |
| The seal | 26, 29% | Most likely a chain: each link still takes two hops and a sync. |
| The syncs | 11, 14% | Slower machines |
| The links to the replicas and to a collector | 12, 10% | |

With no slow host nothing was lost. `real-fleet` at 55 groups ran in three rounds on one quiet machine.

| | Median, ms | p99 | ns a record |
|---|---|---|---|
| 75510452 | 4.4, 4.5, 4.5 | 5.7, 6.0, 5.9 | 871, 906, 892 |
| 3f10b9e2 | 4.3, 4.4, 4.4 | 5.8, 5.8, 5.7 | 889, 898, 898 |
| 75510452, in pairs | 4.9, 5.0, 4.9 | 6.8, 7.0, 7.4 | 1,128, 1,160, 1,144 |
| 3f10b9e2, in pairs, which may cost 2% more | 4.8, 5.2, 5.0 | 7.3, 7.6, 7.1 | 1,138, 1,183, 1,185 |
| 75510452, in `slow-hosts.toml` | 63, 80, 39 | 201, 225, 213 | |
| 3f10b9e2, in the same | 22.4, 21.6, 22.9 | 162, 35, 127 | |

### What stands in the way

- **Of 10 ms:** these machines. The floor's own median is 9, and the lateness adds 2.
- **Of 1.25 times the floor:** 1 to 4 ms at the median. The last seal comes 2.2 to 2.7 ms after the lateness, where the floor's last gateway wakes 0.2 to 1.1 ms late.
- **Of a dead rack with nothing refused:** the copies, as below.

## A dead rack

A hundred nodes, one of each group, were killed for 9 s. **The goal of refusing nothing is missed.**

| Runs of 18 s | Median, ms | Longest stall | Reads refused, of 1,890 |
|---|---|---|---|
| Second sitting, with dialling ahead | 122 | Over 1,000 | 421 |
| That and unasked causes, traced, for 14 s | 65 | About 1,000 | 0 |
| Third sitting: ef03ddd4 | 36, 25, 31 | 4,323, 1,417, 2,163 | 329, 41, 112 |
| Third sitting: 0.10.0, once, after the first of those | 26 | 615 | 0 |

**So ef03ddd4 may be worse at this than 0.10.0.** One run cannot show that, and on busier hosts 0.10.0 had refused 250 reads. The third sitting's runs were not traced, and 75510452 was not run. What follows is from the traced run, whose trace begins 5 s after the death.

**Two replicas are enough.** Until the votes moved, the last group was synced at 20 to 40 ms. The stall began at 6.5 s, when the directory had moved all hundred votes onto the survivors, there being no spares.

| Survivors | Before the moves | During them |
|---|---|---|
| Busy cores of two: the median node, and the 90th percentile | 0.4, 0.6 | 1.0, 1.4 |
| A batch's way to a replica, in the slowest 1% | 9 ms | 110 ms |
| Nine groups in ten have synced the instant | 10 ms | 100 to 270 ms |

A group stalled when its own two replicas became newcomers of other groups, and their copies filled their links and disks. Newcomers are picked in order of id, so both were often struck at once: those of one group sent no row for 0.4 and 0.5 s.
Chains then spread each stall, so that groups with sound nodes had a seal that stood for as long. A second wave came when the rack returned and fetched what it had missed.

Moving fewer votes at once would break the promise that a vote moves after 5 s. We would next make a copy yield to the live replica at each of its ends.

## Runs that failed

- The first reader's machine lost 3.2 of its six cores, and the floor took seconds. So the first sitting began again with a gateway's machine as the reader. Later sittings chose among three.
- Four runs of a hand-linked experimental build never began, because the directory's first node ended without a word 0.2 s after its start. It is not traced. That build started on one machine, and no run of a whole build did the same. `many_machines.py` now says which signal a process died of.
