# Three hundred nodes on 32 cores

## The problem

Sensors report on the same millisecond, so every gateway and then every node wakes at once, and an answer waits for
the last of 320 processes. Even the floor, which has no logic, had a p99 of 4 ms on an idle machine and 12 ms beside a
compiler. Most of that was the wait for a core.

## What we tried on the floor

Single runs of 4 s with 10.5 kB batches, while compilers kept the machine busy. The lag is the slowest group's.

| Scheduling | p50 ms | p99 ms | Cores |
|---|---|---|---|
| Ordinary | 2.2 | 12.1 | 18 |
| Nodes as batch tasks, so that they do not preempt a gateway | 3.5 | 12.2 | 17 |
| Real-time, one priority | 2.3 | 3.4 | 21 |
| Real-time, gateways above nodes | 2.0 | 2.6 | 22 |
| Nodes pinned but not real-time | 2.3 | 15.8 | 14 |
| Real-time, one priority, each pinned to a core | 1.7 | 2.5 | 14 |

Real-time priority removes the tail, and pinning removes the cost of moving real-time threads about. We had expected
batch scheduling to help, and it made the median worse.

## What the product needed besides

The floor's best row did badly in the product: a p99 of 64 to 134 ms. Single runs on a busy machine again.

- **Equal numbers are not equal work.** A core with a gateway and ten nodes ran at 87% while others had 55%, and seals
  came 40 to 60 ms late. We take that to be the slice that the kernel keeps for ordinary tasks on a full core. `bench`
  now shares the cores out by expected work.
- **One core is too few.** Unlike the floor, a node sometimes has a long turn, and at one priority nothing preempts
  it. A pair of cores gave a p99 of 4.8 ms where one gave 6.5. Four cores, or no pinning, cost more CPU than there was.
- **Gateways above nodes**, good on the floor, gave 88 ms: the preempted nodes are the ones that it has just woken.

A thread that is over 90% busy gives the priority up, so that a saturated node cannot starve its machine. Where the
priority is not granted, everything runs with ordinary scheduling, and `bench` says which it had.

A replica that resumed after a pause of 3 s made the worst answer 20 to 23 ms, in three runs of three, while the pause itself
and a kill cost about 6. We took that for its backlog, worked off at real-time priority on cores that others share. It now does that at ordinary
priority, and three short runs gave 11.7, 3.5 and 3.4 ms, against 10.9, 16.0 and 22.0 just before.

## Static linking

The profile of a node was flat, and trivial functions were high in it. That points to cold instruction caches, since
each process runs for a tenth of a millisecond and then gives way to nine others.

| Build, at full load | Cores, single runs of 4 s |
|---|---|
| Dynamic and position-independent | 24.6, 24.4 |
| Static | 20.8 |
| Static, with link-time optimisation | 21.0 |
| The same, with huge pages for the heap | 22.4 |

Our guess is that all processes now have their code at one address, and so share the branch predictor's entries. The
machine has no counters to confirm it. The price is that the code's address is no longer random.
