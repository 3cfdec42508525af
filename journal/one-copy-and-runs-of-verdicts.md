# One copy, and verdicts in runs

**The problem.** A gateway's work on records was about 75 ns of `real-fleet`'s 1,100, and its work for each turn about 70. The aim was under half of each. **Both aims are missed.** This follows [runs in the gateway](runs-in-the-gateway.md).

**The method.** Profiles are by `perf record` on the clock, of five groups on four cores, with chains and ranges scaled to those groups. Pairs of builds ran at the same time on the same cores. Other cores ran compilers.

## What each change gained

One profile of each build:

| ns a record | Before | After | How |
|---|---|---|---|
| Arranging, and copying into the batch | 15.6 | 10.6 | Values go from the table straight to their places in the body. A cut used to copy them three times. |
| Verdicts | 5.7 | 1.7 | `on_saved` gets runs, which are read from the batch's heads. A table is made only for `on_verdicts`, and from the batch too. |
| Remembering acked verdicts | 6.9 | 5.5 | One view of the batch serves both, and a streak's sensor is mostly the next by index. |
| Judging and keeping | 34 | 35 | Fewer instructions gained nothing. |

The gateway's whole process, on three groups, went from 350, 358 and 350 ns to 325, 333 and 333. About 8 of that is the benchmark's own counting of verdicts. The lag and the acks are the same.
A program that sets only `on_verdicts` gains the first row. Its table now comes from the batch, which was not timed against the old way.

## The roofline

The thread sleeps for milliseconds and often wakes on another core, so a record costs what its cache lines cost. Waits for sensors' state alone were a fifth of judging and keeping, though it is fetched ahead, which comes to about 18 ns a line.
A record touches about 2.7 lines between its offer and its verdict. So this design cannot go far under 45 ns here, and it takes about 65.

**A place for each sensor in the open batch was not built.** By the same count it would touch 2.1 lines, since a cell and its run's head are as cold as a row. It would also lose the order of arrival, which the backlog, the late lane and the spool share with the draft. The estimate of its gain is 5 to 10 ns.

**Verdicts are still remembered for every sensor.** Leaving out steady ones is safe only under a long retention, and would gain at most 5 ns.

## Turns

A gateway of three groups wakes 1,500 to 2,200 times a second, and two thirds of those are for acks. Its own work is spread over more than a hundred functions, none of which takes 2 ns a record.

| Tried | The gateway's process, ns a record | |
|---|---|---|
| Sleeping through acks for 0.7 ms after a cut | 258 and 258 became 250 and 258 | On full cores, where acks come together anyway. Never committed. |
| Groups that are cut in one turn draw the same next period | 250, 263 and 200 became 250, 250 and 200 | Two groups. That is within the report's rounding. Never committed. |
| Looking places up with no pass that fetches them | The look-up went from about 2 to 4 | Taken back |

So a turn is no cheaper than it was. What is left is to send fewer acks, which is up to the replicas.
