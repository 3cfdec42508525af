# Long runs

## The problem

We wanted one cluster of 300 nodes, at 1.5 GB/s, to go through a thousand changes of membership and then an hour of
`chaos`. The one machine that holds that load could not be spared for an hour, and `bench` could cause faults only where it
ran. So a first soak used many small clusters. It is at the end of this page. It could not have found most of what follows.

## Faults on other machines

| Design | For | Against |
|---|---|---|
| Cause them from outside, as `--cluster` does | No new code | No disk or link faults, and the checker does not know what to excuse or read back |
| The conductor sends each fault to an agent | One view of who has which seat | A port with no authentication that kills processes and wipes folders on request; a fault arrives late when the link is full |
| Each host draws the same plan from the seed | Only the scenario and the time cross the network | Hosts may differ on a roster, or on whether a replica has recovered |

We built the last. Where hosts might differ, only the one that has the drawn replica decides, and it strikes only its own
processes. A run on one machine uses the same `Crew` and `Saboteur`, with every process its own.

The machines were virtual, with 8 cores each, on shared hosts. Their network is a tunnel that uses their own cores, and carries
about 400 MB/s into one machine. So each gateway sits beside the groups that it writes. **Most batches therefore cross only
loopback.** Reads, causes, the group that is added and every replica that has been replaced cross the network.

## What broke

Ingest was never the trouble: it took 20 of the 160 cores. Everything else led to the one link into the readers' machine, where
pictures need 155 MB/s and the checker as much again. Three parts of the store met a full link by sending more.

| What was wrong | How we knew | Now |
|---|---|---|
| A picture takes 4 ms to cross that link, and the reader hedged after 1 ms. Then it repeated each request at 20, 40 and 80 ms, and every repeat brought the data again. | All reads were refused for 22 s, and halving their rate changed nothing. The link carried 385 MB/s either way. | A hedge that the first replica beats doubles the wait before the next. A request is not repeated while its replica is still answering earlier ones (bd7dd97). |
| A replica behind a queue answers old polls while it drops duplicates. To its writer it looked stuck, so every unacked batch was sent again each 15 ms. | 10 MB/s on streams of 0.6 MB/s, for as long as the run lasted | A resend is repeated only after 60, 120 and 240 ms (bd7dd97). |
| Such a replica read nothing new for longer than the grace, and closed the stream. | On-time records rejected as late, beside `stream_closed` | Any batch counts as a sign of life (37a338f). |

The change to resends also shifted the simulator's timing, and one of its first 600 seeds then revived a former roster after two
replacements (e081b35). And one starved run gave a record both stored and rejected: a duplicate whose key had expired was called
`invalid`. It is now `unknown` (7527ded).

The benchmark had four faults of its own, none of which shows in a minute on one machine.

- **Chains put sensors out of step.** A hop shifts its sensor's later numbers, so after a minute a tick was no longer one run of
  verdicts, and each gateway sent 10 MB/s of them. They are now folded by sensor (953e4d8).
- **The checker fell 25 GB behind**, with a third of its machine's time spent looking up hops. Each ledger now remembers its place.
- **A restarted gateway planned the whole hour's chains**, which took 9 to 15 s and 2 GB. It is now sent its own hops.
- **The read-back came in bursts of 450 MB/s.** It now keeps about 12 reads in flight. The first version measured only answers,
  so after one stall it was slow enough for every record to expire, and never recovered.

We guessed wrong twice. We first shrank the hosts to 60 cores in all, since ingest needed so few, and `chaos` saturated them as soon
as a group was added: late reads and searches for causes scan the log, and a backlog makes both longer. That collapse is real, and
we avoided it with more cores; it is not fixed. And we blamed the pictures for filling the link before we had counted the requests.

## The runs

All are at 100 groups and 40 M records/s, with logs on tmpfs and a warm-up of 10 s. Unless a row says otherwise there were 20 hosts,
and one more machine for the readers and the checker. **No run lost a saved record. The hour was not reached.**

| Scenario | Build | Length | Result |
|---|---|---|---|
| `membership-change` | 7ec471f | 40 s | Failed: 55% of reads refused, and read-backs missed. A second, with half the readers' rate, refused 87%. |
| The same, on 10 hosts | With the leeway | 30 s | Passed: 1,427 changes, 16% of reads refused. |
| The same | About 62ae9bc | 60 s | **Passed**: 3,016 changes, 2,400 M records saved, none rejected, no read refused. Lag p50 17 ms, p99 139 ms. |
| `chaos`, on 10 hosts of 6 cores | Before 953e4d8, and with it | 180 s; 70 s | Both collapsed when the group was added, and rejected 10 M and 33 M on-time records. The first had the one wrong verdict. |
| `chaos` | Before ad7ffe5 | 120 s; 60 s; 260 s | Nothing wrong, but each missed read-backs. We stopped the third, whose checker was behind. |
| `long-run` | About 62ae9bc | 3 of about 3 min | Nothing wrong. We stopped each to change the build or a machine. |
| `long-run`, seed 899177800 | acee1d7 | 17 min | **Failed.** A gateway exited at 7 min, and the run collapsed at 11. No wrong answer. |
| The same again | 423d6d8 | 23 min | **Failed.** It held for 16 min, refusing 16% of reads, and then collapsed. Two nodes aborted, and two answers were called wrong. |
| `chaos`, seed 417730561 | 423d6d8 | 33 min | **Failed as incomplete**: 5,924 read-backs were missed. Otherwise it held; see below. |
| `many-sensors` | About 62ae9bc | 3 of 60 s | Failed: every record was saved, but 27%, 91% and 100% of pictures were refused, and almost nothing was read back. |

`long-run` adds 1,000 chains a second among 4,000 sensors whose clocks are 20 ms apart. In the 16 minutes that it held, about a million
chains were made under faults, and no link was found broken, then or afterwards. The run was stopped, so we have no count of the links
that were checked, and do not claim the million.

The 33 minutes of `chaos` saved 79,206 M records through 183,523 changes of epoch. None of 181,376 answers was wrong, none of 395,997 causal links was
broken, and no on-time record was rejected. But 17% of reads were refused, nearly all as `overloaded`, the median lag was 123 ms, and once no
picture was answered for 27 s. Gateways that were down missed 139 M records.

Its memory climbed for twelve minutes and then was nearly level: 5.0 GB in all at 30 s, 8.8 GB at 12 min, 8.9 GB at 24 and 9.1 GB at the end. No node passed
79 MB. Each is restarted every few minutes, which would hide a slow leak.

### What the two attempts at the hour found

**A gateway that did not know its own sensors.** A restarted gateway gave the directory a second to send the catalogue, went on with the
part that had come, and exited with `not_found`. It now waits, and says `unavailable` if it must (423d6d8). That has no test of its own.

**Replicas that aborted.** A block cannot end between records that were rejected under one seal, and its late log was one table of at
most four million. One group and a gateway paused for 16 s reproduce it: every replica rewrites the same batches. A late log may now be
several tables (6bdc748).

**Two wrong answers that were right.** Each said that a drifting sensor's record "has a changed time". The simulated gateway's code for
newer processors fused a multiply and an add, and the checker's did not, so their drifts differed in the last bit. We recomputed both
sensors. Each has one record in hundreds of thousands whose time then differs, by a nanosecond, and it is the one named. The benchmark
is now compiled without fusing (1845084).

### The collapse of the first gateway

The first began while several hundred other machines shared the network, and ended with seven hosts timing out; we did not find its
cause. In the second, one host lost touch with the others for about ten seconds, and a stream of its gateway was closed. That costs records
by design. But seven minutes later no read had been answered, and 78 M on-time records had been rejected.

It needs no slow network. On one machine at 15 groups, we took `long-run`'s sensors and cut one gateway of 2 M records/s off for 10 s,
with no other fault. Each figure is from one run.

| | No chains | 165 chains a second |
|---|---|---|
| Rejected from the outage | 21 M | 21 M |
| On time, yet rejected after it | 5.6 M | 5.3 M |
| Longest stall of reads | 10.6 s | To the end of the run, 38 s |
| The gateway's memory | 1.6 GB | 1.6 GB |

So there are three faults.

1. **The gateway reopens late.** By the count of those records, its streams came back about 3 s after the link did, and the groups had sealed past
   all that arrived meanwhile. We have not found why.
2. **It rejects a backlog no faster than records arrive**: 2 M a second without chains, and about 1 M with them. Each record waits in its
   sensor's queue, in memory of its own, and then goes to the late log. Meanwhile the stream's seal holds every reader. A gateway that was away
   for 10 s thus stalls the dataset for 10 s more, where the grace was meant to bound that at half a second.
3. **With chains the backlog spreads and stays.** Effects in other gateways wait for causes that are in it, and hold their own sensors' queues.
   A fifth of the gateways' time went to `malloc`, and an eighth to scanning those queues for their oldest record. We did not separate the
   waiting from the cost.

We think that this is what kept the long run down, on slower machines and with other faults still coming. What we
would try first is to reject a closed stream's backlog in bulk, beneath a seal that moves at once.

## The hour with two lanes

We ran `long-run.toml` once more, on 20 hosts of 8 cores, with the gateway of [two lanes](two-lanes-and-a-spool.md) (6006d5b). It passed the 11 and 16 minutes at which
the first gateway had collapsed, and failed at 40.

| Minute | M records/s | Reads answered and refused, in a sample | Memory, GB | On time but rejected, so far |
|---|---|---|---|---|
| 5 | 40.2 | 3,243 and 56 | 12.2 | 0 |
| 15 | 40.1 | 782 and 2,520 | 14.1 | 0 |
| 25 | 40.0 | 3,269 and 30 | 15.4 | 0 |
| 37 | 40.1 | 3,289 and 14 | 15.8 | 0 |
| 47 | 1.3 | 0 and 3,300 | 27.8 | 27 M |
| 60 | 0.03 | 0 and 3,311 | 21.5 | 50 M |

No answer was wrong and no saved record was lost. In the end 83,385 read-backs had been missed, 8,911 effects were rejected though their causes were saved (eight of them before minute 40), and
11,000 M records had no verdict.

From 39:46 on, gateway after gateway ended with signal 11, at the 17 s pace of the scenario's kills, most just after opening a stream. The first rejected record came 14 s after the first crash.
Our first guess was a counter that had passed 2^32. The kernel's log said otherwise: on the host we looked at, every crash read address 0x18 at one instruction, and its bytes matched the benchmark's `VerdictRuns::add`.
A restarted gateway replays its spool, so verdicts can come before the benchmark has given it the table of sensors. A cut, a kill and a paused group bring that about in four seconds,
which is now a test.

What we did not show is that this crash was the whole cause. It needs a spool with records in it at a restart. We do not know why that first happened in minute 40, or why the cluster did not
recover between crashes. The hour has not been run since, so the goal stands as **missed**.

## The third attempt

We took the second hour's faults one at a time, in runs of a few minutes at full size on the same kind of hosts. A host's tunnel carries about 30,000 packets a second, and most of what follows
is something that sent more of them when answers were slow.

| What was seen | Cause | Now |
|---|---|---|
| 5% of reads refused from the start, with a median of 112 to 205 ms | No collectors: the reader's link carried 88,000 packets a second. | They are advised past 30 nodes. The median fell to 15 ms, and refusals to 0.5%. |
| The rest of the refusals | The reader repeated requests whose data was on its way, and shed a backlog that was shrinking. | 0bac61f |
| Read-backs missed | Their retries went all at once, into the same link. | One at a time for each replica |
| Memory grew with each stall | While a seal stood still, every node copied its backlog into fresh memory. | c538b9c: at 30 nodes, 1,074 MB after a stall became about 500. |
| A collapse after a gateway paused for 100 ms | Each waiting effect asked three replicas about its cause every 4 ms, which filled every link. | Repeats back off, and a gateway sends 2,500 a second at most (b7b51b5). |
| Effects rejected, with their causes saved | A writer dated a question by a clock that it had read before it was paused. | It uses the turn's clock; a unit test fails without that. |
| A replica on another host changed views 171 times a second | It was evicted for lateness and readmitted at once. | It is kept out, or given longer (227198e). |
| With a replacement every 2.5 s, the median rose from 13 to 74 ms, and **the run collapsed** at about the 45th | Each moved a replica to a spare on another host, and its batches onto the tunnels. | Not mended: see below. |

The last is our best guess at minute 40, by when the hour has made 77 replacements; a collapse would also have put the first records in the spools. `--hosts` now replaces a replica
on its own host (7754e7d). **That is a weaker test**, as its reviewer said: the store has not been shown to last with its replicas scattered over these links.
Those collapses also gave a wrong verdict: after a restart with part of the catalogue, spooled records that were stored were called `invalid` (mended in 9d2e62e).

The checker now judges refusals itself (`must_answer`). It knows from the plan when a gateway or a majority is out, and a system test plants a slow disk that it must not excuse.

### A thread too many

A build with the first five of those ran for 340 s with no read refused, no read-back missed and one effect wrongly rejected. Two dozen commits later, every run collapsed within three minutes, and only one recovered.
**The hour, begun on f541076, collapsed at 140 s**, and we stopped it at nine minutes. By seven it had rejected 5.8 million on-time records and several effects, and refused nearly every read, with no wrong answer
and no saved record lost. It began when one host's connections all stalled for a second or more, for a reason that we did not find.

So we froze one host's processes for 2 s, in runs of a minute or two.

| Build | Runs | Reads were refused for | On-time records rejected |
|---|---|---|---|
| The earlier one | 1 | 20 s; the reader had caught up after 55 | 0 |
| a6de7cd | 2, of which one collapsed before the freeze | As long as we waited: 50 and 110 s | 9 million; 458,000 |
| The same without the busy gateway's [sending thread](a-busy-gateway.md#busy-at-a-third-of-the-rate) | 1 | 15 s; the reader was still behind after 50 | 0 |
| And without two other suspects | 1 | 15 s; the reader had caught up after 20 | 0 |

We took the thread back (5574446). These are few runs, and we have not shown why it does harm. It cost each gateway 35 to 55% of a core and left the core's own thread as busy as before. It also reads sockets
however far behind the core is, and drops letters past 16,384 without closing a connection. A gateway that declares over 3 million records a second still gets one, and has not had this test.

Even without it there is little to spare. A gateway's thread is 60 to 75% busy on these hosts, effects spread one host's stall to every group's frontier, and a group with 8 MB waiting for causes
puts all its input through the backlog. In a profile of the collapse no function had over 8%. That one was `Waiting::Line::has`, which scans a whole line for a key that has left it.

### Eleven minutes on the last build

`long-run.toml` then ran on 5574446, and **failed** too. We stopped it after 11 minutes of the 28 that were left, as the machines' budget was ending. It held 40 M records/s throughout, with no wrong answer and no saved record lost.

| Seconds | Reads answered and refused | Median lag, ms | Memory, GB | On time but rejected, and read-backs missed, so far |
|---|---|---|---|---|
| 0 to 270 | 29,569 and 0 | 46 to 71 | 8.2 to 11.0 | 0 and 0 |
| 270 to 450 | 7,894 and 12,018 | Seconds | 15.9 | 649 and 14,532 |
| 450 to 570 | 13,213 and 0 | 35 to 44 | 16.0 | The same |
| 570 to 600 | 1,666 and 1,634 | | 20.3 | 649 and 15,212 |
| 600 to 630 | 3,298 and 0 | 38 | 19.7 | The same |

It recovered twice, where with that thread only one run of six had. The first trouble began with all three replicas of a group silent, and twice more a whole group could not be reached, where the checker knew of no outage.
Another test was starting about 400 machines on the same farm in those minutes. That may be the cause, but we did not show it. Either way three things are the store's own:

- The reader stayed up to 29 s behind for three minutes, asking for instants that the retention of 4 s had already dropped.
- At least eight effects were rejected with their causes saved. We suspect causes older than the retention, and have not traced one.
- Memory is not level. It was still rising at 270 s, and kept most of what each stall took.

The median was 14 to 26 ms on f541076, with that thread, and 20 on the earlier build without it. We do not know why it has doubled.

## The first soak: many small clusters

26 machines of 8 cores each ran `chaos` on fresh seeds, at 5 or 6 groups with 6 spares: about 600 node processes at
once. That is many small clusters, and not one of 300 nodes.

| Build | Runs | Group-hours | Failed | Wrong | Lost | Reads refused |
|---|---|---|---|---|---|---|
| a9cd97f | 137 | 27.4 | 70 could not keep their rate | 0 | 0 | 32% |
| dabafdd | 62 | 17.7 | 2, see below | 1 verdict | 0 | 25% |
| db8254d | 61 | 17.7 | 1 could not keep its rate | 0 | 0 | 3% |
| About 4574572 | 33 | 12.5 | 1 could not keep its rate | 0 | 0 | 13% |
| About 0d9afa2 | 62 | 21.4 | 0, but 12 missed some read-backs | 0 | 0 | 1% |

That is 97 group-hours and 123,000 million saved records. We stopped 16 more runs to change the build, so the longest
that finished was 16 minutes, and not the hour that we wanted. In the nine runs of over ten minutes no node passed 93 MB.

`membership-change` ran 40 times at 6 groups, for 4 more group-hours. Its 23,141 changes of epoch brought no wrong
answer, no refusal, and no record lost or rejected.

### A node of 6.7 GB

The first runs had one gateway, because scaling rounded 1.2 gateways down. It carried more than any gateway of the full
scenario, and half the runs could not keep their rate. We took that for a fault of the benchmark alone, and it hid a
worse one. With two gateways, causes cross from one to the other, and nearly every run had a node of over 900 MB and
stalls of up to 78 s.

A replica that is asked about a cause reads its sensor's tail. If the ledger of tails is behind, as it is after a
restart, that means reading the whole backlog on a worker. Each turn with a new cause started another such job, up to
256, each with its own list of the backlog. The job that advances the ledger waited behind them all, so the backlog
only grew. Now one runs at a time, for all the causes that have gathered (8998282). The largest node fell to 112 MB, and
refused reads from a quarter to 3%.

Two runs failed outright in that state, and we did not prove the cause of either.

- Seed 15754398 had a record both stored and rejected. The run stalled for 36 s, with a retention of 4 s, and gave two
  verdicts of `invalid`. That is what a duplicate gets once its key has expired, so we think that this was one.
- Seed 1134673 rejected 48,714 records that were on time. A gateway's streams had lapsed just before.

### A checker of 28 GB

One judge could not keep up with the read-backs around so many faults, and the answers piled up. Runs with faults now get
more judges, and the read-back pauses if they still fall behind (0d9afa2). A run that skips any is counted as incomplete.

### What is left

With 5 groups, one gateway has exactly Tidewater's share. On the slower machines it needed all its core, and took
many seconds to clear a backlog. Its three runs of 16 minutes refused 17% to 69% of reads. We did not separate the
gateway's cost from that of the simulated sensors, which share its thread.
