# Quick causes

**The problem.** A timed effect holds its stream's seal until its cause is safe, so every link of a chain is answer lag. With hops of 1 ms, 200 chains a second of three records each took the median from 2.2 ms to 10.6. They may add 3 ms.

## Counting the hops

Take a chain A, B, C through three gateways. Gateways have no links to each other, so all that one tells another passes through a replica.

| Hops | 0.6.0 | Now | The least |
|---|---|---|---|
| Until A's batch is cut | 2: the question to its writer | 0.5 on average where questions are frequent, and otherwise 2 | 0 |
| Each link | 4: the batch, the rows, the writer's news, its relay | 2: the batch, the reports | 2 |
| The chain | 10 | 4.5 to 6 | 4 |

The last chain before a picture began about 3 ms earlier, so the median picture waits that much less.

## The design

The effect's gateway names the key to all three replicas. Each reports the record's stamp, batch and term as soon as it has synced it, and two reports that agree settle it (K2). One replica also passes the question to the writer, which alone can say that a cause was rejected, is held or never came. None of the rules for absence has changed, and a lost report costs only time.

**Two replicas are enough, even if the dataset waits for every member.** An effect needs its cause to survive, and does not need it to be acked. No term cuts off what a majority held in a committed one. So the gateway needs no rows or epochs, and a straggler costs a chain nothing.
`model/group.pml` with `CAUSES=1` checks that, and fails if one report is believed, or two of different terms. A backup already counted as acked whatever a majority holds.

**Links in parallel were not built.** Passing stamps ahead of the syncs still takes two hops a link, so it saves only the syncs. To save hops, an effect would have to be stamped by a guess and voided at the replicas, and every frontier would depend on another group's log.

## What each step gains

Median lag in ms, with 500 us added to each end of every link, on four cores of a machine whose other cores were full. Each figure is one run. A hop really took 1.1 to 1.3 ms, more in the later rows, so compare each with its own run without chains.

| | Groups | With chains | Without | Added |
|---|---|---|---|---|
| Before | 4 | 10.6 | 2.2 | 8.4 |
| Reports | 4 | 6.0 | 2.2 | 3.8 |
| The same, after sources began to gather for 2 ms | 4 | 7.0, 6.7 | 2.5 | 4.3 |
| Unasked batches every 2 ms | 3 | 5.5, 5.2 | 2.4 | 3.0 |
| Unasked batches every 1 ms, which we chose | 3 | 5.3, 5.0, 5.2, 5.3 | 2.4, 2.6, 2.5 | 2.8 |

A group cuts unasked batches only while it gets 16 questions a second and its quickest ack takes 1 to 4 ms. **That is dear:** with 100 sensors a group, the run took 3.0 cores against 1.3 without chains, and 2.5 with a period of 2 ms, which left no margin.
`real-fleet` has four links a second for each group, so it pays none of that. By that count its chains cause at most 6 of a group's batches a second; the rest of the 700 were the pacer's.

## In a backlog

In simulated time, with hops of 50 ms, a backlog with chains used not to shrink. It does now (`CatchingUp.ABacklogWithChainsShrinksOnAFullMachine`).

On real cores the links are no longer what shows in a profile. A group that reaches its limit past a waiting effect sends all its records through the spool, and that is what costs. These are the longest stalls, the pause of 5 s included, on ten groups and four noisy cores. Each figure is one run.

| A backlog is read past an effect by | 6 M records a second | 4.5 M |
|---|---|---|
| (No chains) | 9.2 s, and 13.1 in a second run | 9.0 s, and 9.3 |
| 0.35 s and 256 kB, as before | Not back by the end, after 18 s | 12.9 s |
| 1 s and 8 MB, which we chose | 14.8 s | 10.6 s, and 13.8 |
| 2 s and 32 MB (0772ddb6) | Not back by the end | 14.7 s |

Runs of one setting differ as much as the settings do, so this shows no gain for the choice, which is only simpler. Chains still slow a recovery, and the target of 8 s is not met.

## Wrong guesses

- We first timed the first repeat, and the unasked batches, by the gateway's shortest round trip. That is the least of its whole life, so links that became slow later changed nothing, and three questions in four were still repeated. The repeat now waits 12 ms, and acks are timed afresh twice a second.
- We meant to delete the writer's memory of verdicts, since a replica now finds a key cheaply. But under a short retention a cause expires while its effect's group is out, and only the writer still knows of it. It now works by streaks, and not by records.
- The simulator demanded that a cause be delivered before its effect, and failed 13 seeds of 382. It now also accepts a cause that a majority has reported, and fails if any later term cuts that off.

## Untimed results

A script that gave no times still sealed a whole `lateness` behind the clock, and so delayed every reader of the rising sensors beside it. It now seals at its clock, if another writer of the group has only rising sensors. Its first timed record there may then be `late`.
Elsewhere readers wait out `lateness` anyway, so it keeps its own. A script that has written nothing yet is still waited for, since it may be about to give a time.

## Rare questions

[On 300 machines](where-the-time-goes.md) a chain held the last seal of most pictures. Yet no group sent causes unasked, since 400 links a second are only four for each of 100 groups. The rule had weighed a group's own questions, and what counts is the whole fleet's.

So any question now earns 32 unasked batches a second, for 10 s. The bound is a count and not a guess from the sensors' rates, since a sensor need not declare one. Sources gather for at most 0.4 ms meanwhile, as before.

Commit df954e72 has each half behind a switch. These are ten groups with hops of 1.5 ms and 90 chains a second, built with `-O1`: three runs of 4 s in turn, beside compilers. The rule for frequent questions was off.

| | Median, ms | p99 | The gateways' cores |
|---|---|---|---|
| No chains, once | 6.3 | 8.3 | 1.21 |
| Before | 9.4, 9.2, 9.8 | 16.3, 15.1, 15.8 | 1.32, 1.34, 1.42 |
| Unasked batches alone | 9.4, 7.9, 8.9 | 15.7, 14.0, 15.9 | 1.48, 1.31, 1.53 |
| Short gathering alone | 8.8, 9.9, 9.5 | 15.1, 15.8, 15.0 | 1.51, 1.61, 1.51 |
| **Both, as kept** | **7.6, 8.2, 7.8** | 14.4, 15.3, 14.6 | 1.49, 1.58, 1.57 |

That halves what chains add to the median, for a seventh more CPU in gateways. Nothing changes where the quickest ack takes under a millisecond.
On 300 machines the same rule, without its bound, gave medians of 18.2 and 18.5 ms, against 22.0, 20.4 and 19.3 in the same sitting.
