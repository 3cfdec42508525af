# Where the time goes

The main job is a picture of the whole fleet on 300 machines: `scenarios/many-machines-fleet.toml`, run by `benchmarks/many_machines.py` for 10 s at a time.
That is 40 M records/s on 300 nodes of two cores, 50 pairs of gateways on 50 machines of four, ten collectors of three, and a reader.

The machines are virtual, with tunnelled links that use their cores and a least round trip of 2 ms. A third of the nodes and half of the gateways lost over an eighth of a core to their hosts. Speeds vary between runs, and processors by up to a factor of two.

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

## A dead rack

A hundred nodes, one of each group, were killed for 9 s. In the second sitting a run of 18 s had a median of 122 ms and refused 421 reads. A traced one of 14 s had a median of 65 and a worst of 992, and refused none.

**The death itself costs little.** Five seconds after it, the last group was still synced at 20 to 40 ms. The stall began at 6.5 s, when the directory had moved all hundred votes onto the survivors, there being no spares.

| Survivors | Before the moves | During them |
|---|---|---|
| Busy cores of two: the median node, and the 90th percentile | 0.4, 0.6 | 1.0, 1.4 |
| A batch's way to a replica, in the slowest 1% | 9 ms | 110 ms |
| Nine groups in ten have synced the instant | 10 ms | 100 to 270 ms |

A group stalled when its own two replicas became newcomers of other groups, and their copies filled their links and disks. Newcomers are picked in order of id, so both were often struck at once: those of one group sent no row for 0.4 and 0.5 s.
Chains then spread each stall, so that groups with sound nodes had a seal that stood for as long. A second wave came when the rack returned and fetched what it had missed.

## Runs that failed

- The first reader's machine lost 3.2 of its six cores, and the floor took seconds. So the first sitting began again with a gateway's machine as the reader. Later sittings chose among three.
- Four runs of a hand-linked experimental build never began, because the directory's first node ended without a word 0.2 s after its start. It is not traced. That build started on one machine, and no run of a whole build did the same. `many_machines.py` now says which signal a process died of.
