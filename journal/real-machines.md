# Real machines, and the long run

## The problem

Everything had been tuned on loopback, in runs of seconds. We wanted to know what breaks when the network has a delay,
the disks really lose power, and faults go on for hours. Four things broke, and the speed goal was missed.

The machines were virtual, on shared hosts, with a tunnelled network that uses their own cores. The least round trip
was about 1 ms, and some lost a tenth of their time to other guests. Read every lag below beside the floor's.

## The soak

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

Two runs failed outright in that state. We have since [reproduced both symptoms](simulation.md#overload), and fixed those causes.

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

## Faults on 30 machines

One node ran on each, with five pairs of gateways on ten more, at 4 M records/s. No run gave a wrong answer or lost a
saved record.

| Fault | Rejected as late | Longest stall |
|---|---|---|
| Five partitions: a node, one way, a group three ways, a rack, a majority | 6.1 M | 5.1 s |
| Power loss of one group, and then of every node | 20.4 M of 160 M | 19 s |
| The same after the fix below | 0 | 1.7 s |
| A machine destroyed; a spare took its place unasked | 0 | 56 ms |

The first two *passed*, because the benchmark excuses records that a stalled gateway rejects. We saw the fault only by
reading the counts. The partitions were not run again after the fix.

When a group came back, the standby reconnected first and took over after 10 ms. It judged seconds of backlog in one
turn, so it fell silent, and the other took over from it. Each round made the backlog longer, until both streams lapsed
and the clock stream sealed past it all. On loopback this takes one power loss with `standby = true`, but no scenario
had both. Now a standby waits longer while the frontier is behind, and a gateway judges a backlog 16,000 records at
a time (4574572).

## Lag

Runs of 60 s on 27 machines at 3.6 M records/s, with synced disks and every answer checked. The floor ran four times in
the ten minutes before the three runs, between others that a wrong clock spoiled.

| ms | p50 | p99 | Greatest |
|---|---|---|---|
| The store | 5.0, 4.8, 4.8 | 14.0, 10.7, 13.0 | 50, 62, 69 |
| The floor, any two replicas | 4.8, 4.5, 5.4, 4.9 | 9.2, 6.8, 12.4, 9.2 | 23, 16, 20, 19 |
| The floor, all three | 8.8, 5.7, 7.7, 9.2 | 25.6, 15.0, 20.2, 32.2 | 78, 29, 102, 69 |

The goal was a p99 of 10 ms, and 1.3 times the floor's. Both are **missed**: the ratios to the last floor are 1.5, 1.2
and 1.4. The runs had 3,659, 3,328 and 2,757 evictions with no fault injected, and were on two members for 95%, 95% and
89% of the time.

An earlier sitting on 30 machines, with the readers on another machine, was far worse. In alternating runs of 20 s the
store's p99 was 19, 129 and 246 ms, and the floor's 13, 30 and 25. The median rose with the round trip to the readers'
machine while acks stayed at 5 ms, so we blame that machine for much of it. We did not explain the tail.

**Groups spend about 90% of the time on two members.** The 3 ms before an eviction was chosen on loopback. Here, asking a
peer for its row takes half of that, so somebody is always late, and probation soon reaches its longest. The third
replica still has the data a few milliseconds later, but an ack means two disks and not three.

In the earlier sitting we tried two remedies, one run of 20 s each, against 3,300 to 4,500 evictions with the defaults.

| Remedy | Evictions | On two members | p50 ms | p99 ms | Ack p99 ms |
|---|---|---|---|---|---|
| Evict after 6 ms, with the related delays raised too | 337 | 67% | 7.3 | 36 | 10.9 |
| The majority frontier of e28bd9f | 0 | | 6.6 | 21 | 11.9 |
| The defaults, best and worst of three | 3,333; 3,767 | 94%; 93% | 7.1; 8.3 | 19; 246 | 11.5; 14.5 |

Neither was clearly quicker than the defaults' best, so we changed nothing. A fixed 6 ms would cost the 10 ms goal on a
quick network. The next thing to try is a delay that follows the measured round trip. One that followed how late
replicas usually are would learn to wait for a stuttering one.

## A right clock, outvoted

Two runs had a flat lag of about 60 ms, with normal acks. We suspected the reader, but `status` named the cause: some
gateways kept a time 57 ms behind their wall clocks. We misread that as the readers' machine being 130 ms ahead of the
nodes, and set it back by as much. That left the nodes 70 ms ahead of true time, which is within `max_skew`, and the next
run rejected all its 216 M records as late.

Before any sensor has spoken, nodes that differ by 50 ms outvote a gateway. After that its clock lay between the nodes'
and the sensors', so nothing ever moved it back. Now it returns to its wall clock when the sensors side with that
(d69a2b2). With the same skew, no record was rejected after the warm-up. For up to half a second after the first record,
some still can be. One run before the fix also left 17,120 records with no verdict: [standbys had dropped them](standby-gateways.md#clocks-that-differ).

## Not measured

We could not get 300 machines, so the full load on separate machines is unmeasured. The readers' machine spent over
half a core on its tunnel at a tenth of that load, and may be the first limit.
