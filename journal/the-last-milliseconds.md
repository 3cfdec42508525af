# The last milliseconds

**The goal of 10 ms on 300 machines is missed, and so is 1.4 times the floor.** This entry has every run, and where the time went.

## The questions that only separate machines can answer

On one machine a hop takes 20 µs, and a straggler is whatever we inject. So we first asked 30 nodes which stage is late in the slowest pictures. A second sitting of that size asked what
[each candidate](a-straggler-by-proxy.md) gains. Then we asked 300 nodes, once, whether the p99 is within 10 ms when every picture waits for the slowest of 100 groups.

## The hosts

There were 300 nodes of two cores with synced disks, 50 pairs of gateways on 50 machines of three, ten collectors of three, and a reader of six. All were virtual, with tunnelled links that use those cores, and a least round trip of 1 to 2 ms.
Retention was an hour, so the log was rewritten into blocks. We started 45 machines more than that, and before most runs left out those of each role that had lost most time, for the floor as for the store.

| Machines that lost over an eighth of a core to their host | Nodes | Gateways | The worst gateway lost |
|---|---|---|---|
| Idle, waking every 0.3 ms | 21 to 32% | 23 to 35% | 0.4 to 1.1 cores |
| Under the floor | 36 to 52% | 30 to 58% | 0.4 to 1.4 |
| Under the store | About half | 48 to 74% | 0.8 to 2.0 |

Which machines those were changed within a minute, so choosing helped little. A core that spins loses almost nothing, and our first probe, which spun, called these hosts quiet. The loss is in waking.

## The runs

57bfd760, three rounds in turn, 10 s each after 5 of warm-up. No run gave a wrong answer or rejected an on-time record. The floor has twin collectors and parts of 6.5 kB, the store's compressed size. With 10.4 kB its p99 was 103.

| ms | p50 | p99 | Worst | Refused |
|---|---|---|---|---|
| The floor | 8.5, 17.0, 12.6 | 21, 76, 54 | 28, 90, 66 | |
| **In lock step** | 19, 41, 27 | **72, 237, 103** | 101, 280, 136 | 0 |
| With the majority frontier | 18, 23, 30 | 156, 81, 279 | 210, 100, 337 | 0 |
| A replica or collector paused or killed each second | 25, 27, 29 | 109, 100, 184 | 139, 140, 243 | 0 |
| `many-machines-fleet` | 105, over 1,000, 965 | 255, over 1,000 twice | | 0, 1,027 and 485 of 1,050 |
| TLS and 20 subscribers, with 18 collectors | 3,053, 146, 7,617 | 5,062, 363, 12,281 | | 0 |
| The same after the fix below, once | 146 | 612 | 656 | 0 |

Before those rounds, and before the worst machines were known, lock step had p99s of 357, 264 and 323, the older rules for stragglers 244, and the floor 22 to 33. Lone gateways had 558 and 608, and one subscriber without TLS 106, and later 310.
The fleet refused nearly every read then, and did so once more without its chains.

**One run of the fleet ended with 124,587 records that had no verdict.** Both gateways of a pair were starved, up to 8 s behind, and took over from each other several times a second. We do not know whether those records were dropped or were still waiting when the benchmark gave up.

The clock of the usual reader's machine, which is true time, was 65 to 85 ms ahead of the nodes'. Gateways followed the nodes at their start and then returned. The one run with the other machine was no quicker.

## Where the time goes

From `benchmarks/lag_stages.py`, for the second run in lock step, in ms after the instant. The floor ran just before it.

| | Any group, p50 | The slowest, p50 | p99 | The floor's slowest, p50 | p99 |
|---|---|---|---|---|---|
| A replica has been asked | 0.4 | 10.0 | 51 | | |
| The gateway has sealed the instant | 1.1 | 4.0 | 21 | 2.5 | 31 |
| Two replicas have the batch | 2.8 | 9.5 | 36 | | |
| Two have synced it | 3.7 | 19.8 | 230 | | |
| A collector has two rows | 5.4 | 28.6 | 240 | | |
| The share leaves | 12.7 | 39.3 | 250 | | |
| The reader has it | 14.7 | 42.5 | 251 | 17.0 | 76 |

A sound node takes 0.6 ms from a batch to its row. One on a starved host takes 5 to 8, and 30 to 260 at the p99. The slowest groups were those with two such nodes, which no frontier can pass.
In the two other traced runs the tail was one starved gateway's. The store suffers more than the floor because it is busier: 0.6 cores on a node against 0.39, and 0.85 on a gateway's machine against 0.43, tunnels included.

A node takes and sends about 2,300 messages a second, where the floor's handles about 900. The largest part that could go is 300 to 700 rows a second from its peers, and as many to them, which follow each change of view. That is what we would try next.

## A subscriber that never caught up

A subscriber that fell 50 ms behind was reading the past, so it left the collectors. The replicas sent it ten times the messages, uncompressed, and under TLS its machine could not take them at the pace of the present.
A lone subscriber was 4.7 s behind after 10 s. It now stays with its collectors. Alone, its median was then 143 ms and its worst 267. So it no longer runs away, but it did not catch up either, which is not traced.
Of the 19 other subscribers, which had the machines that were left out, eight kept up.

## The pacer on one machine

At 300 nodes on one machine, lag is the time that the cores need for the awaited batches, which all come at once. Seals had come 0.6 ms later than in 0.6.0. We suspected that sources were gathering for too long, but polling them
up to 1.2 ms sooner changed nothing. The seal follows the size of the awaited batch. One run each of 3 s, on 32 cores with AVX-512:

| Period between pictures | Seal, p50 ms | Lag, p50 | p99 | ns a record |
|---|---|---|---|---|
| 5 ms | 1.0 | 3.4 | 7.1 | 570 |
| 7 to 8 ms | 1.25 | 3.9 | 6.6 | 510 |
| Only the pictures' batches | 1.5 | 5.6 | 10.4 | 481 |

Then on two slower machines, three runs each. There this code cost more than 0.6.0's. Its vector loops were later found to be slow without AVX-512, which is the likely reason.

| | p50 ms | p99 | ns a record |
|---|---|---|---|
| 0.6.0, which also refused every read in two runs of six | 4.9 to 5.2 | 8.3 to 9.2 | 659 to 678 |
| A period of four times the acks' queueing, up to 14 ms (967e97b5) | 8.1 to 8.2 | 15 to 19 | 648 to 654 |
| 7 ms (a123dde4) | 7.0 to 10.1 | 51 to 74 | 702 to 739 |
| 5 ms; 4 ms | 7 to 39 | 71 to 160 | 722 to 780 |
| 7 ms with no gathering; with no chores while a read waits; or sending each batch at once | 8 to 13 | 46 to 118 | 714 to 744 |

This is a real trade-off. Stretching is better on a machine that is full. But awaited batches queue behind each other, so it feeds itself and stays. On three crowded cores it had the higher median in both of two runs, 5.1 ms against 3.9 in the calmer.
So the period stretches only while nobody reads, and a stream that is really behind [rests](catching-up.md) in any case. A period of 5 ms would take 0.2 ms off `real-fleet`'s lag, for 8% more CPU. **The goal of 5 ms is missed.**

**That choice was later reversed.** In three more rounds on the full machine, stretching gave a p99 of 17, 14 and 20 ms at 639 to 664 ns, against 18, 90 and 76 at 700 to 729.
On a machine with room, its medians were 3.7 to 4.1 ms, against 4.1 in one run without. So the period now stretches whoever reads.

The pacer had halved its period whenever the replicas were far off and anybody read. On real machines that made 660 batches a second, though the word came in time. It now does so only if the word is late, and they are 300.

## Wrong guesses

- That TCP's pacing delayed batches. The sockets have long asked for cubic.
- That rewriting caused the slow syncs. They were as slow with a retention of 6 s.
- That real-time priority starved the tunnels. Without it acks were quicker in two runs on 30 machines, and slower in one on 300.

## After fewer turns

**The questions.** Batches are now fewer, and a pair costs no more of them. On 30 machines, is the realistic fleet within 1.5 times the floor's lag, and does a node handle under 1,200 messages a second? If not, which stage is the largest?
One machine cannot say, since its hops take 20 µs, its syncs nothing, and its cores wake at once.

The first sitting had 7a733b94, one run of 8 s each, and hosts that kept up to 1.8 of a gateway's four cores from it. `--groups` leaves the 200 chains a second as they are.

| ms | p50 | p99 | The slowest group's median: sealed | On two replicas | Synced on two | A node's messages a second |
|---|---|---|---|---|---|---|
| The floor, three runs; the last with files in memory | 7.2, 8.8, 7.2 | 18, 28, 61 | | | | |
| The fleet, whose lateness is 2 | 24.1 | 208 | 10.0 | 12.0 | 16.9 | 2,080 |
| Without chains | 24.6 | 233 | 5.3 | 9.9 | 16.5 | 1,575 |
| The same, with files in memory | 15.3 | 133 | 5.2 | 10.4 | 11.0 | 1,595 |

The messages are only batches, rows, reads and replies. A quarter are rows between peers, which follow 13 evictions a second in each group.
The tail is the syncs of a few hosts, often at the same moment on two replicas of a group. We suspected our own writes, so a small program on all 30 nodes synced 52 kB every 4 ms, both through the cache and with `O_DIRECT`.
The two took the same time, from 0.4 ms on the best host to 4 on the worst. Writing and syncing 6 MB beside it each second, at once or in paced pieces, changed neither. So neither direct writes nor paced blocks were built.

**The next questions,** for 2c2e6b24, whose gateways and rewriting are cheaper. On 30 machines, what are the median and the p99 beside the floor's, over three rounds in turn?
And on 300, where each picture waits for the slowest of 100 groups, does the realistic fleet now run with nothing refused, also with a replica killed each second? It used to refuse up to 98% of its reads.

[The figures of 0.10.0](figures-of-earlier-releases.md#on-300-machines) have the runs. **The fleet now runs on 300 machines with nothing refused, and the lag is missed by far.** Those hosts were the busiest yet: the floor's median was 23 to 41 ms, where it had been 8 to 17.
Acks took 8 to 10 ms at the median, so most groups were well, and each picture waited for the worst of 100. That run was not traced.

On 30 machines, the third run was traced. These are medians, in ms after the instant.

| | Any group | The slowest |
|---|---|---|
| Sealed | 2.7 | 10.8 |
| On two replicas | 5.1 | 13.4 |
| Synced on two | 7.2 | 17.1 |
| At the reader | 18.5 | 22.0 |

So **chains are now the largest stage:** the slowest seal is 9 ms past the lateness, and was 3 without them in the first sitting. Ten groups also get so many questions that they [cut batches unasked](quick-causes.md), 540 a second in place of 240.
That mode was chosen where a batch is cheap. Through these tunnels it may cost more than it gains, which was not measured. Even with no chains the median was twice the floor's, so conditional effects alone would not meet the goal.

## What each message buys

**The questions.** On 30 machines a node handles 2,090 messages a second, and the floor's 900. Which of them buy lag, and which cost it? The candidates are the batches that are cut unasked for causes, the batch between pictures, the replicas' own suspicions and penalties, and the move of a slow sync to a thread. One machine cannot say, since a message costs it no tunnel and no wake-up of a virtual core.

**The next questions.** The traces show that all three replicas of a group sync 6 to 13 ms late at the same moment, once a second, which is when they save a block. Does it help to stagger them, or to write the block out in pieces? And what do batches for likely causes alone, and no batch between pictures, do to the lag?

### What the two sittings showed

Each row is one traced run of 6 s on 30 machines. The hosts were quiet in the first sitting. In the second they grew busier run by run, so its later runs say nothing, and are left out: their medians were 25 to 75 ms, and the floor's 8 to 16.

| ms | p50 | p99 | The slowest seal, p50 | A node's batches a second | Its messages |
|---|---|---|---|---|---|
| **First:** the floor, before and after | 4.6, 6.2 | 7.6, 19 | | | |
| 0.10.0 | 11.5 | 59 | 3.9 | 607 | 2,800 |
| No unasked batches | 11.1 | 30 | 4.8 | 259 | 1,960 |
| The same, with the majority frontier | 12.3 | 40 | 6.1 | 257 | 1,710 |
| The same, with syncs of up to 10 ms inline | 13.2 | 40 | | | |
| The same, without real-time priority | 11.1 | 29 | 4.9 | 259 | 2,100 |
| No chains | 9.2 | 27 | 2.2 | 245 | 2,000 |
| **Second:** the floor, before and after | 6.7, 7.8 | 14, 33 | | | |
| No unasked batches | 19.1 | 100 | 8.5 | 265 | 1,960 |
| With blocks written out in pieces | 17.4 | 91 | 8.2 | 260 | 2,000 |
| With replicas that rewrite in turn | 15.9 | 83 | 7.5 | 260 | 2,080 |
| That, and unasked batches for likely causes | 14.9 | 396 | 6.0 | 268 | 2,100 |

**The unasked batches bought nothing.** They sealed 0.9 ms sooner, and the machines lost as much to the work. Now a batch goes unasked only if it has a record of a sensor that reports no more often than those that are asked about, and sources gather for at most 0.4 ms meanwhile. That keeps the gain for 9 more batches a second, in place of 350.

**Replicas rewrote together.** They cut their blocks alike, so they saved them at the same moment, and each sync of the log then took 6 to 13 ms. With ten groups that reaches one picture in ten, and with 100 nearly all. The small program above had missed it, since it looked at each host alone. Writing the block out in pieces left the stalls as they were, so the cause may be the new file's metadata. Turns do not shorten a stall either, but a picture can pass one replica.
On one machine with its files in memory the turns changed nothing that three runs could show.

**1,200 messages are out of reach of tuning.** Of 1,960, batches and their acks are 520, word of awaited instants and epochs to the writer 170, reads 480, rows between peers 430, the standby 160, causes 110 and heartbeats 90. With no batch between pictures there were 196 batches, but standbys took over falsely several times a second, and the lag was worse. More leeway between peers saved at most a quarter of their rows.

**The last questions.** In four rounds in turn, what do those changes gain together over 0.10.0, beside the floor? And on a starved host, is a sync quicker inline than on its thread, which takes two more wake-ups?

| Four rounds of 6 s, in turn | p50 | p99 |
|---|---|---|
| The floor | 8.8, 7.5, 6.3, 7.4 | 23, 14, 11, 15 |
| 0.10.0 | 26, 21, 19, 16 | 123, 59, 51, 43 |
| With the changes | **401 of 630 reads refused**, 19, 21, 13 | The same, 112, 148, 35 |
| The same, with syncs of up to 16 ms inline | 35, 15, 21, 13 | 230, 50, 55, 29 |

Half of the nodes were losing over an eighth of a core, and each run went by how much its worst gateway lost. In the first round that was 2.7 of its four cores for the last two rows, against 0.9 for 0.10.0. So **the gain of the changes is not shown above the noise,** apart from a fifth less CPU on each node's machine. Inline syncs had the better tail in each pair. We still left the threshold at 2 ms: the gain is only on starved hosts, and on a disk that is truly slow every read of history would wait behind a sync, which we did not time.

**On 300 machines** each picture used to meet some group whose three replicas were all saving a block. Do the turns bring the median nearer the floor's there, and does the fleet still run with nothing refused, also with a replica killed each second? Only that size has so many groups.
They did not: [the runs](figures-of-earlier-releases.md#on-300-machines) had medians of 115 to 202 ms against the floor's 28 and 32, with gateways that lost up to 2.3 of their four cores. Nothing was refused. One more sitting on 30 machines asks for the release's own figures, in three rounds beside the floor.
