# A rush of analysts

**The problem.** When a fault happens, 200 analysts each pull the same second of history. A node served their pages in turn, so nearly all of them were done only at the very end.

`benchmarks/neighbours.py PROGRAM analysts` starts 200 `range` commands beside two groups at full load. These are single runs, with everything on five cores of a busy machine. One such read alone took 0.2 to 0.3 s.

| | First done, s | Median | Last |
|---|---|---|---|
| As it was | 3.5 | 23.4 | 23.7 |
| Further pages go before first pages | 11.3 | 14.7 | 19.9 |
| **That, and each replica serves the two earliest readers** | 1.4 | 7.5 | 12.3 |

We expected the first change to be enough, since no new read would start while the lane was full of further pages. But the clients were slower than the lane, so it was never full and let them all in.

A reader that must wait is told that the replica is working, and nothing is kept for it but its rank. It already repeats such a request, so no message changed.
Turns begin only at 24 readers. With fewer, a slow client would hold a turn while the node had time to spare.

**What is still missed.** The live p99 should rise by under a fifth. It went from 1.1 to 1.5 ms to 16, 4 and 22 in those three runs, in no order that follows the changes. We suspect the start of 200 processes on the nodes' own cores, and have not run them on other machines.

## A reader that cannot keep up

A subscription only asks, and holds at most eight pictures that are ready, so we changed nothing. Beside sixteen `watch` commands whose output was read at a fraction of its rate (`laggards`), the live p99 was 1.5 ms, as it was without them, in one run.
