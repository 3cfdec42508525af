# Figures of earlier releases

These were not measured again for the final 0.7.0, whose figures are in [performance](../docs/performance.md). Times are in ms, and a list has one figure for each run.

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
| `gateway`, one PMU on each of 1,000 connections, at 60 and 240 frames/s | `benchmarks/devices/connections.py` | 0.08 to 0.11, and 0.25 to 0.33 M records/s for each core. At 1,000 frames/s it, or the senders, fell behind | 1 M | missed; [the kernel alone](../journal/a-thousand-connections.md) allows 0.16 and 0.25 for frames read as they come |
| `publish` of 1,000 PMUs whose path takes 80 ms | | p50 81.8, p99 84.5 | | |
| Python's `append` | `benchmarks/interfaces.py` | 306,000 to 573,000 records/s | | |
| `/v1/watch`, a picture of 40,000 sensors | The same | 3 raw, and 34 to 39 as JSON | | |
| `/healthz` behind 1,000 idle connections | The same | 46 to 72 | | |
