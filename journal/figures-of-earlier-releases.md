# Figures of earlier releases

The present release's figures are in [performance](../docs/performance.md). Times are in ms, and a list has one figure for each run.

## Before 0.7.0 was finished (57e0f0eb)

Runs of 10 s each, in turn, on a quiet virtual machine of 32 cores (AMD EPYC, with AVX-512). CPU covers three copies, gateways, simulated sensors and readers.

| | p99 | ns a record |
|---|---|---|
| **`real-fleet --groups 70`,** with rewriting | 10.8, 12.1, 12.5 | 899, 941, 955 |
| The same at its full 300 nodes, one run | 4,746, with 9% of reads refused and some read-backs missed | 789 |
| `tidewater`, 300 nodes, with rewriting and a retention of 8 s | 118, 165, 365. The medians were 3.7 to 5.1. | 660, 688, 689 |
| The same without rewriting | 6.8, 7.5, 11.4 | 491, 480, 517 |
| The same, in 0.6.0 | 6.2, 6.6, 8.1 | 500, 493, 516 |
| The floor at 100 groups | 3.3, 3.6, 3.7 | 225, 210, 231 |

**The goal for `real-fleet`, 2.5 times the floor at 300 nodes, is missed:** only seven tenths of it fit one machine. [The journal](the-nodes-share.md) shows where the rest goes.
**So are those for `tidewater`,** which are twice the floor and 5 ms. Its tail is a little longer than in 0.6.0.

A slower machine, with no AVX-512 and a busy host, gave `tidewater` a p99 of 17, 14 and 20, at 639 to 664 ns. There 0.6.0 took 46 and 15, and failed once.

## Release 0.6.0

`bench scenarios/NAME.toml --seconds 8`, in turn with 0.2.0, on a virtual machine of 32 cores (AMD EPYC). The one failed run was the machine's first, and was overloaded.

| In turn | p99 | Cores | 0.2.0: p99 | Cores |
|---|---|---|---|---|
| `tidewater`, 300 nodes | 13.5, 8.8, 10.7 | 26.0 to 27.5 | failed, 7.3, 9.4 | 24.3 to 28.2 |
| `paused-replica`, 300 nodes | 15.1, 8.8, 8.4 | 25.9 to 27.0 | 7.8, 7.1, 8.9 | 23.9 to 25.1 |
| `tidewater`, `--groups 25` | 2.7, 2.7, 2.4 | 7.8 to 7.9 | 2.4, 2.4, 2.4 | 7.5 |
| `paused-replica`, `--groups 25` | 2.8, 2.7, 2.5 | 7.8 to 8.0 | 2.6, 2.6, 2.2 | 7.4 to 7.6 |

At 300 nodes `chaos.toml` overloaded such a machine in every run of 0.2.0 and 0.3.0, and was not run with later ones. **All other figures are of 0.2.0.**

## On 30 machines

On quiet hosts, a tenth of the 300 machines comes closer. These are single runs of 10 to 38 s, of a build before 0.2.0. Those with faults were stopped before their check, and timed from event rings.

| 30 nodes | p50 | p99 | Goal | |
|---|---|---|---|---|
| **freezeframe** | 5.4 | 8.8 | 10, and 1.4 times the floor | 10 met; 1.5 times |
| The floor with twin collectors | 4.9 | 6.0 | | |
| The reader asks only once the instant has come | 6.8 | 10.9 | within 2 | missed by 0.1 |
| A replica or collector paused or killed | | worst 6.1 to 10.5, and once 38 | within 5 of the p99 | 9 times of 10 |
| A gateway of a pair killed; a rack killed | | worst 27 and 35; 20 | 25; 50 | missed; met |

## On one machine

`bench scenarios/NAME.toml --seconds 6`, on virtual machines of 32 cores with logs on tmpfs, on three seeds. Other tenants slow such a machine at times.

| In turn | p99 | p99.9 | Cores |
|---|---|---|---|
| **`tidewater`, 300 nodes**, 10 s | **7.9, 8.7, 7.4** | 9.0, 10.7, 9.8 | 25 to 26 |
| 0.1.0 | 49, 7.4, 37 | 65, 8.8, 60 | 27 to 28 |
| The floor | 7.7, 6.8, 7.7 | 15, 7.5, 8.1 | |
| **`real-paths --groups 25`**, `lateness` 30, 4 s: **slower**, and misses 34 | 52, 64, 51 | 56, 64, 57 | 13 to 14 |
| 0.1.0 | 33, 33, 33 | 33, 33, 34 | 14 |
| **`tidewater --groups 60`**, 180 nodes | 4.8, 4.1, 3.7 | 5.1, 5.3, 4.1 | 14 to 15 |
| The [baseline](baseline.md) | 650, 204, 233 | 690, 259, 291 | 25 to 28 |

**At 300 nodes the goal of 5 ms is missed.** [The journal](a-crowded-machine.md) shows where the time goes. In the runs below, the host was busy in the first two rounds.

| Scenario | p99 | Cores | Goal | At full size, one run |
|---|---|---|---|---|
| `paused-replica`, 300 nodes | 15, 17, 6.8; the worst at a fault was 12, 13, 11 | 24 to 27 | 5: missed | |
| `clock-drift`, 60 groups | 5.7, 8.5, 4.3 | 16 to 18 | 5: missed | Does not fit: reads were refused |
| `replacement`, 60 groups | 6.9, 4.1, 4.4 | 15 to 16 | 1.2 times `tidewater`'s: met twice | 9.0 |
| `history-reads`, 60 groups | 6.4, 4.3, 4.5 | 19 to 20 | The same: met once | Does not fit: reads were refused |
| `uneven`, 60 groups | 6.5, 7.8, 4.8 | 17 to 18 | The same: missed | 80 |
| `synced-disk`, on a disk | 5.6, 5.2, 4.7 | 4 to 5 | 1.3 times the floor's 10.2, 2.4, 3.1: missed | |
| `real-paths`, 50 groups, `lateness` 30 | 122, in one run | 26 | 34: missed | Not run |
| `many-sensors`, 50 groups | 29, 20, 25 | 16 to 17 | 10: missed | Does not fit: 4.9 M on-time records were rejected |

Of the messy traffic in `scenarios/traffic`, the first four kinds have p99s of 28 to 45, with their slow paths, and no stall over 55. A gateway that is cut off
stalls reads once, for about 495. Two **miss** their bounds: `held-causes` stalls for 52 and 101, of 20, and `long-outage` for 534, and on a shared machine 1,216, of 530. Its backlog drains at 1.3 to 1.7 times the live rate, where the goal
is 3, with a live p99 of 29 to 116. Of 200 fresh drawn scenarios, 7 failed, mostly on shared machines. These are one or two runs each on eight cores; [the journal](strict-checks.md#the-same-scenarios-a-round-later) lists them.

## Peers

The same records, three copies, each with the sharding that suits it. The peers' figures are the worst of three runs of 10 s, from another day, on a machine about a third faster. Neither waits for
late records, and Derecho has no gateway or reader hop. The scripts are in `benchmarks/peers`, and [the journal](peers.md) has the tuning.

| | p99 | With a replica paused for 2 or 3 s | Highest rate held |
|---|---|---|---|
| freezeframe, with a gateway and 5,000 sensors for each group, retention 1 s | 7.2, 22, 6.6 at 60 M/s, on 22 cores | `paused-replica`, above | 70 M/s, with a p99 of 9.4, in one run |
| Derecho 2.4.1 over TCP | 4.2 at 40 M/s | 1,990 | about 60 M/s |
| ClickHouse 18.16, from 2018 | 631 at 40 M/s | 2,397 | 40 M/s |

**Twice Derecho's rate is missed:** the two are about level. [The journal](highest-rate.md) has what a record costs.

## History and analysis

These ran on a few cores of a machine that was busy with other work, so ratios and CPU times say more than the rest. `storage-bench` times one replica, with no network or ingest.

| Work | Command | Result | Goal | |
|---|---|---|---|---|
| `events` over an hour of 400 sensors, warm | `storage-bench past --seconds 3615 --period 20 --only events` | 5; after a restart 31, 29 | 200 | met at the replica |
| `events` over the latest 30 s under ingest, with its notices: the command, HTTP, Python | `benchmarks/events.py`, medians on eight cores | 76, 59, 70; 35 of the nodes' CPU | 200 | met, but not run for an hour |
| The same for 4,000 sensors in ten groups, on the same cores | | 223, 256, 148; 40 of CPU for each group | 1.5 times | missed |
| One sensor over an hour, cold | `storage-bench past --seconds 3615 --period 20` | 104 to 135 on 0.1.0, and no change since has helped | 100 | missed |
| A picture with late records, 100 M of them | `late-bench CLUSTER 400 250` | 1.26, 1.27, 1.26 times a final one | 1.5 times | met |
| While all are in the log, where a final one takes 0.1 | `late-bench CLUSTER 400 1`, with a retention of 1m | 1.40, 1.49, 1.38 at a given revision; 2.0, 2.4, 2.0 at the newest | 1.5 times | missed for the newest |
| A bundle of 2 s of 400 sensors | `benchmarks/evidence.py` | 700, 490, 740 | 2,000 | met |
| A backup of 1 GB, and then of 0.1 more | `benchmarks/neighbours.py`, on four cores | 1,400 to 2,600, and 100 to 200 | in proportion | met |
| The p99 of `watch`, otherwise 1.5, 1.6, 1.6, beside a backup; a loop of `events`; 1,000 finished archives | The same | 1.6, 0.9, 1.0; 1.4, 1.1, 1.0; 1.5, 1.5, 1.4 | 1.2 times | met |
| Beside 16 scans | The same | 2.5, 2.0, 1.8 | 1.2 times | missed |
| Beside 100 scripts | The same | Each takes 0.08 cores at 200 pictures/s, so they did not fit, and gave up | 10 | missed |

## Getting data in and out

| Work | Command | Result | Goal | |
|---|---|---|---|---|
| `gateway`, one PMU on each of 1,000 connections, at 60 and 240 frames/s | `benchmarks/devices/connections.py` | 0.08 to 0.11, and 0.25 to 0.33 M records/s for each core. At 1,000 frames/s it, or the senders, fell behind | 1 M | missed; [the kernel alone](a-thousand-connections.md) allows 0.16 and 0.25 for frames read as they come |
| `publish` of 1,000 PMUs whose path takes 80 ms | | p50 81.8, p99 84.5 | | |
| Python's `append` | `benchmarks/interfaces.py` | 306,000 to 573,000 records/s | | |
| `/v1/watch`, a picture of 40,000 sensors | The same | 3 raw, and 34 to 39 as JSON | | |
| `/healthz` behind 1,000 idle connections | The same | 46 to 72 | | |

## History, before 0.11.0

Most ran once, on four shared cores.

| Work | Command | Result | Goal | |
|---|---|---|---|---|
| A cold picture of 4,000 sensors | `benchmarks/history.py --groups 10 --seconds 4` | 39, reading 21 MB | 20 | Missed |
| `range` into C++, 16 groups | `range-bench`, on that script's data | 29, 30, 30 M records/s | 200 M | Missed |
| One channel of six | `benchmarks/history.py` | 55% of the nodes' cost for all | A quarter, for one of 16 | Missed |
| `summary` in 100 windows, 16 groups of 5 s | `summary --points 100 --format arrow` | 17 M records/s | 200 M | Missed |

### History beside DuckDB and ClickHouse

`benchmarks/analyst/time_reads.py`, with 100 million records of `fleet`, and a day of `long`, or 41 million.

These are medians of three runs of a build shortly before 0.10.0. Everything shared three cores of a very busy machine, our three nodes included. The goal is twice the better peer's speed, or its speed for a read in order of time. **Bold** meets that.

| Read | `fleet` | DuckDB | ClickHouse | `long` | DuckDB | ClickHouse |
|---|---|---|---|---|---|---|
| A picture | **4.0** | 25 | 26 | **0.52** | 2.9 | 6.7 |
| 500 ms of 30 sensors | **2.7** | 11 | 15 | 1.9 | 2.5 | 6.1 |
| One channel of one sensor | 11 | 17 | 9.9 | 69 | 280 | 71 |
| A summary of one sensor | **9.2** | 32 | 28 | **58** | 306 | 205 |
| A summary of one channel of all | 1,158 | 2,049 | 1,764 | **181** | 648 | 434 |
| Events | 26 | 68 | 34 | **13** | 69 | 34 |
| A scan, in the stored order | 1,869 | 4,530 | 1,949 | 729 | 1,645 | 718 |
| The same, by time | 3,216 | 3,816 | 1,604 | 1,980 | 1,744 | 841 |
| A scan of one channel, in the stored order | 1,213 | 2,455 | 966 | 388 | 781 | 204 |
| The same, by time | 2,809 | 1,762 | 869 | 1,208 | 738 | 188 |
| 20 M records into pandas, in the stored order | 619 | 2,542 | 1,153 | 656 | 2,218 | 1,048 |
| The same, by time | **1,089** | 2,602 | 1,191 | 1,170 | 2,285 | 1,144 |

A load takes two to three times as long as the better peer's. [The journal](short-reads-in-one-round-trip.md) says why these goals are missed.

### Each interface

`benchmarks/columns.py` reads one range through each interface. The goal is half of the rate of C++. These are three runs on four cores of a very busy machine.

| Interface | M records/s | Share of C++, % |
|---|---|---|
| C++ | 9.9, 7.9, 7.3 | |
| pandas | 6.0, 6.3, 5.8 | 61, 80, 79 |
| pyarrow | 6.8, 6.7, 6.1 | 69, 85, 84 |
| DuckDB, on a Python range | 6.8, 7.0, 6.7 | 69, 89, 92 |
| The SQL extension | 6.7, 8.0, 7.9 | 68, 101, 108 |
| Arrow from the command | 4.1, 5.2, 4.6 | **41**, 66, 63 |
| Arrow over HTTP | 4.7, 6.0, 5.1 | **47**, 76, 70 |
| NumPy | 3.5, 2.8, 3.4 | **35, 35, 47** |

The writers were timed once, on four shared cores. All but the last row are of a build from before 57e0f0eb.

| Work | Command | M records/s | With TLS |
|---|---|---|---|
| `write` | `benchmarks/writers/time_writers.py`, with 1,000 sensors | 0.62 | 0.66 |
| `import` | The same | 1.3 | 0.96 |
| Python's `append_many` | The same | 2.3 | 1.4 |
| `append` from C++, with automatic keys | The same | 2.6 | 1.8 |
| `append` from C++, with counted keys | The same | 6.9 | 5.7 |

## Live pictures in 0.7.0 and 0.10.0

### The fleet on one machine

`real-fleet` is the load as a utility would send it: several kinds of sensor, on paths that delay, reorder, lose and repeat, with history rewritten into blocks. In `tidewater` all sensors report in lock step.
Each run is `bench scenarios/NAME.toml --groups N --seconds 10`, on a virtual machine of 32 cores with its files in memory. "With rewriting" adds `rewrite = true` and a retention of 8 s.

Release 0.10.0 (2c2e6b24) ran in turn with the floor on an AMD EPYC, for 4 to 8 s each. The host was short of CPU in the third round. The figures of 0.8.0 are from another sitting on that kind of machine.

| Scenario | Groups | Median | p99 | ns a record | 0.8.0's ns a record |
|---|---|---|---|---|---|
| **`real-fleet`** | 55 | 4.7, 4.5, 5.5 | **6.2, 6.0, 8.7** | 907, 871, 1,025 | 1,402, 1,295, 1,186 |
| `real-fleet`, which fills the cores. Rewriting fell behind, and the first run **refused** its reads. | 85 | 3,773, 9.9, 10.4 | 3,773, 45, 33 | 937, 924, 932 | |
| A control room's crowd of readers, whose `lateness` is 2.5 | | 5.2, 5.3, 5.5 | 6.8, 7.0, 7.3 | 2,123, 2,248, 2,525 | 3,923, 3,596, 3,629 |
| A wide area's reordering and repeats, whose `lateness` is 40 | | 42, 42, 43 | 71, 70, 71 | 2,001, 1,997, 2,390 | 3,500, 3,199, 3,102 |
| `paused-replica`, whose worst pictures took 16, 44 and 24 | 100 | 6.4, 11.9, 8.9 | 11.7, 29, 20 | 616, 682, 672 | |
| The floor, with its start counted | 55 | 1.9, 1.8, 2.4 | 2.7, 2.5, 3.2 | 299, 295, 350 | |

In the builds of 0.7.0 below, rewriting that had fallen behind gave way to live work every 0.2 ms. The release does so every 1 ms, so on a full machine its p99 with rewriting may be higher.

**Machine A** is an AMD EPYC without AVX-512, which ran nothing else. The builds are dc76578c and ce3bd047.

| Scenario | Groups | Median | p99 | ns a record |
|---|---|---|---|---|
| **`real-fleet`** | 55 | 5.2, 5.3, 5.4 | **9.8, 10.3, 11.4** | 1,139, 1,144, 1,194 |
| `real-fleet` | 45 | 4.6, 4.6, 4.7 | 7.8, 7.1, 7.5 | 1,179, 1,134, 1,188 |
| `tidewater`, with rewriting | 75 | 4.1, 3.6, 4.2 | 7.0, 6.1, 7.3 | 903, 834, 911 |
| `tidewater`, without | 100 | 6.1, 6.4, 6.2 | 10.8, 11.2, 12.3 | 612, 627, 621 |
| `tidewater`, without | 60 | 2.7, 2.9, 3.2 | 4.1, 4.4, 6.5 | 633, 663, 688 |
| The same in the [baseline](baseline.md), 9a7b65d. Its second run refused 220 reads, and at 100 groups it refused all. | 60 | 114, 4,077, 617 | 495, 6,174, 910 | 1,027, 1,112, 1,081 |
| The floor, twelve runs | 100 | 3.1 to 3.4 | 4.2 to 5.9 | 245 to 268 |

Release 0.6.0 and this release (2ba5ae86) also ran in turn there, for 8 s each. Only `real-fleet` was rewritten, under a retention of an hour.

| Scenario | Groups | 0.6.0: p99 | Cores | 0.7.0: p99 | Cores |
|---|---|---|---|---|---|
| `real-fleet` | 20 | 5.8, 5.7, 5.8 | 22.4 to 22.8 | 4.6, 4.4, 4.6 | 9.6 to 10.0 |
| `real-fleet` | 55 | Nearly all reads refused | 28.8 to 31.8 | 10.9, 10.5, 11.7 | 24.7 to 26.9 |
| `tidewater`, which is **slower** | 100 | 11.4, 11.3, 8.9 | 26.1 to 27.2 | 15.2, 11.2, 15.3 | 24.6 to 26.2 |
| `clock-drift` | 60 | 16.7, 5.0, 4.7 | 17.4 to 19.0 | 5.1, 4.7, 5.8 | 17.3 to 18.5 |
| `uneven` | 60 | 6.0, 4.7, 4.8 | 17.9 to 18.5 | 5.6, 4.8, 5.3 | 16.6 to 17.8 |
| `real-paths`, whose `lateness` is 30 | 60 | Nearly all reads refused | 30.3 to 31.7 | 43, 37, 39. The goal is 35. | 21.6 to 22.2 |
| Many sensors that are not in step | | All reads refused | 12.2 to 12.5 | 50, 89, 101. The goal is 30. | 14.3 to 14.8 |

**Machine B** is an AMD EPYC with AVX-512. These runs used all or nearly all of its cores, so they show what happens at the limit.

| Scenario | Groups | Median | p99 | ns a record |
|---|---|---|---|---|
| `real-fleet`, one run of 5 s | 100 | | **57% of reads were refused** | 712 |
| `real-fleet` | 70 | 6.8, 8.3, 7.1 | 29, 42, 17 | 1,044, 1,074, 1,077 |
| `tidewater`, with rewriting | 100 | 9.4, 8.8, 9.8 | 186, 136, 136 | 770, 778, 791 |
| 80 M records/s in lock step, without rewriting. One run of 6 s, which missed one read-back. | 20 | 10.4 | 40 | 362 |
| The floor, waiting for all three replicas | 100 | 3.2, 3.4, 3.4 | 5.1, 4.9, 5.0 | |

The speed of such a machine varies from day to day. The build that took 690 ns for `tidewater` with rewriting on one day took 720 and 759 on the day of these runs.

| Goal | Result |
|---|---|
| `real-fleet` at 100 groups: 2.5 times the floor's CPU, and a p99 of 8 | **Missed.** It takes over four times the floor, and does not fit one machine. [The journal](lending-the-priority.md#where-the-rest-of-real-fleet-goes) shows where the rest goes. |
| `tidewater` at 100 groups with rewriting: twice the floor's CPU, and a p99 of 5 | **Missed** |
| 120 M records/s with a p99 of 10 | **Missed.** The p99 is over 10 already at 80 M. |

### On 300 machines

Release 0.10.0 (2c2e6b24) ran `scenarios/many-machines-fleet.toml`, the realistic fleet with a standby for each gateway, in turn with the floor. The machines were like those below, with gateways of four cores.
Its `lateness` is 2, and the floor waits out none. **No read was refused, no answer was wrong, and no on-time record was rejected.**

| Runs of 10 or 12 s | Nodes | p50 | p99 | Nodes that lost over an eighth of a core to their host |
|---|---|---|---|---|
| **The fleet,** 40 M records/s | 300 | 79, 166 | **696, 562** | 149, 171 |
| The same, with a replica killed each second | 300 | 116 | 562 | 192 |
| The floor | 300 | 41, 23 | 190, 159 | 204, 165 |
| A tenth of the fleet, with all its chains of causes | 30 | 22, 24, 22 | 417, 54, 68 | 7, 8, 5 |
| The floor | 30 | 7.2, 7.7, 6.4 | 25, 14, 10 | 8, 4, 3 |

**The goals of 10 ms and of 1.5 times the floor are missed.** So is that of 1,200 messages a second at a node, which handled 2,090 on 30 machines. There the largest stage is the wait for causes.

An early build of 0.11.0 ran the same scenario for 10 s a run, on hosts that were as busy.

| | Nodes | Median | p99 | Nodes that lost over an eighth of a core to their host |
|---|---|---|---|---|
| **The fleet,** 40 M records/s | 300 | 136, 202 | **382, 570** | 168, 197 |
| The same, with a replica killed each second | 300 | 115 | 814 | 161 |
| The floor | 300 | 28, 32 | 59, 100 | 156, 190 |
| A tenth of the fleet, with all its chains of causes | 30 | 16.8, 10.9, 14.9 | 95, 31, 80 | 17, 11, 17 |
| The floor | 30 | 7.5, 5.9, 6.1 | 23, 25, 10 | 12, 12, 12 |

**The goals of 10 ms and of 1.5 times the floor are missed.** Less the `lateness`, the median on 30 machines is 1.5 to 2.1 times the floor's. A node handles about 2,000 messages a second, where the goal is 1,200.

The figures for sensors in lock step are of builds from before 57e0f0eb. They ran `scenarios/many-machines.toml`, through [`benchmarks/many_machines.py`](../docs/benchmarks.md#on-several-machines): 40 M records/s, 1.5 GB/s and 100 pictures/s, with rewriting. There were 300 nodes with synced
disks, 50 gateways with standbys, 10 collectors and a reader, each on a virtual machine of two to six cores, with tunnelled links and round trips of 1 to 2 ms at best.
**Their hosts were overcommitted:** about half of the machines were each losing over an eighth of a core, and some gateways up to two whole ones. Speeds vary between runs, and processors by up to a factor of two.

| Three rounds of 10 s, in turn | p50 | p99 | Worst | On two members |
|---|---|---|---|---|
| **freezeframe** | 19, 41, 27 | **72, 237, 103** | 101, 280, 136 | 29 to 30% |
| With `frontier = majority` | 18, 23, 30 | 156, 81, 279 | 210, 100, 337 | 13 to 16% |
| With a replica or collector paused or killed each second | 25, 27, 29 | 109, 100, 184 | 139, 140, 243 | 29% |
| With TLS, 20 subscribers and 18 collectors; one run, in which 11 of them fell behind | 146 | 612 | 656 | 17% |
| The floor with twin collectors | 8.5, 17, 13 | 21, 76, 54 | 28, 90, 66 | |

**The goals of 10 ms, 1.4 times the floor, and 5% on two members are missed.** No answer was wrong, and no on-time record was rejected.
The slowest pictures waited for a starved gateway, or for a group with two starved replicas. [The journal](the-last-milliseconds.md) has every run, worse ones among them, and where the time goes.

A single straggler costs little. `bench scenarios/stragglers.toml --seconds 12` on one quiet machine of 32 cores had p99s of 4.4, 4.6 and 4.5, and with `frontier = majority` 4.8, 4.8 and 4.6.

### Many gateways, sensors and readers

Each is `bench scenarios/NAME.toml` on machine B. These are single runs of 2 to 4 s. Rows marked † are of builds from before 57e0f0eb.

| Load | Result | Goal | |
|---|---|---|---|
| `two-hundred-subscribers` | p99 10.1, on 13.1 cores | 10, on 12 | Missed narrowly |
| `fifty-readers` | p99 7.3, on 13.7 cores. Beside other work, 74 on 22. | 10, on 12 | Cores missed |
| `many-gateways`, two runs beside other work | p99 11.5 and 32, on 19 and 21 cores | 10, on 12 | Missed |
| `light-gateways --groups 4`: 400 gateways, with `fixed_rates` | p99 9.6, on 17.9 cores | 10, on 8 | Cores missed |
| `million-sensors` † | p99 33, on 6.9 cores and 11.1 GB | 50, on 4 cores and 4 GB | Cores and memory missed |
| `slow-sensors` † | p99 13.3 and 10.2 | 15 | Met |
| 200 analysts each read a second of history † | The live p99 rose from 1.1 to 22 | A rise of a fifth | Missed |
| 200 chains of causes a second, where a hop takes 1 ms | The median rose from 3.5 to 7.0 | A rise of 3 | Missed |

### An hour of faults

`bench scenarios/long-run.toml --hosts 20` **passed its hour** at its one try, on f763045e. It keeps 300 nodes at 40 M records/s, with 1,100 chains of causes a second, while replicas, disks, links, gateways and clocks fail several times a second.

| | |
|---|---|
| Reads | All 396,000 were answered, and none wrongly |
| Records | 144,059 million were saved. None of those was lost, and no on-time record was rejected. Its gateways have no standby, and one is killed every 17 s; 215 million records got no verdict. |
| Answer lag | The median was 26, the p99 430, and the longest stall 1,047 |
| Memory | 11.4 GB after 10 minutes, 11.9 after 30 and 12.2 after 59. That slow rise is not explained. |

The machines were the quietest 21 of 27, and each host's processes were kept to four of its eight cores. Three shorter tries on machines that were not chosen, with earlier builds, collapsed. [The journal](the-hour-of-faults.md) has each try.

`chaos.toml`, with 300 nodes on 20 virtual hosts of 6 cores (`bench scenarios/chaos.toml --hosts 20`, seeds 61 to 65), passed five runs of five on a build from before 57e0f0eb. The hosts were the quietest of 25 machines. No on-time record was rejected. Four runs refused no read and stalled for at most 580 ms; one refused 9 of 6,600 and stalled for 1.5 s. The median lag was 30 to 47 ms.

These single faults ran once each, on six cores of a very busy machine:

| Fault | Longest stall | Goal | |
|---|---|---|---|
| A gateway's link becomes 200 ms slower | 257 | 500 | Met |
| A gateway is cut off and returns, beside chains of causes | 494 | 532 | Met |
| Two disks of a group become 500 ms slower | 1,297 | 1,100 | Missed |
| A gateway wakes from a pause of 5 s: the second stall | 2,281 | 50 | Missed |
| `scenarios/traffic/held-causes.toml` | 36 | 20 | Missed |
| A group is paused for 3 s beside 1,000 chains a second among 3,400 drifting clocks, on four cores and built with `-O1` | 7,156 | | |
