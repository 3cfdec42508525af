# Scans give way

Sixteen `range` commands beside two groups at full load, all on four cores, took the p99 of live pictures from 1 ms to about 100
(`benchmarks/neighbours.py`). Scans already ran at a low priority, so we blamed the clients for taking the cores. Single runs, on a busy machine:

| | p50 | p99, ms |
|---|---|---|
| As it was | 3.7 | 132 |
| Clients at a low priority | 0.8 | 28 |
| Clients on other cores | 0.8 | 11 to 112 |
| A lane that rests, with clients on other cores | 0.7 | 4.1 |
| **A lane that rests, and clients at a low priority** | 0.8 | 7.6 |

The clients explained the median, and not the tail. Each node's network thread was 40 to 50% busy sending pages, at real-time priority. So low-priority
work was spending the highest priority there is, and the gateway's ordinary threads waited behind it. Scans also shared a lane with the reads that a lagging replica waits for.

| Option | Against |
|---|---|
| A fixed rate for scans | Slows a node that has cores to spare. |
| `SCHED_IDLE` | Starves on a busy machine, perhaps while holding the heap's lock, and does nothing for the sending. |
| A second network thread | The real cure for the sending, but a client has one connection, with one TLS session. |
| **Rest in proportion to the time spent waiting for a core** | Reacts one page late. |

The kernel gives that time for each thread. With cores to spare it is nil, and so is the rest. What is left is the first tenth of a second, when sixteen processes start at once.

On a quiet machine the p99 was 85, 250 and 117 ms before, and 7.9 in the one run after.

We changed nothing for a large `write`, since we could not reproduce its harm: the p99 beside it was 4 to 5 ms, before and after.

## The reader's own thread

The p99 beside a backup was still twice the quiet one, with cores to spare. So we looked at how long each thread had waited for a core. Beside scans, the nodes' waits
rose by 30 to 60 ms in six seconds, and those of the thread of `watch` that prints by 700. It had ordinary priority, and a thread that wakes may wait out another's time slice.

| p99, ms, on four cores of a busy machine | Quiet | 16 scans | A loop of `events` | A backup |
|---|---|---|---|---|
| As it was | 1.2, 1.4, 1.2 | 6.5, 6.1 | 2.9, 2.9 | 2.1, 2.1 |
| Bulk threads ask for a longer slice, so that others preempt them | 1.2 | 11.5 | 2.8 | 2.1 |
| **`watch` prints at the live priority** | 1.5, 1.6, 1.6 | 2.5, 2.0, 1.8 | 1.4, 1.1, 1.0 | 1.6, 0.9, 1.0 |

The first would have helped every program, and did nothing. The second helps only `watch`: an ordinary thread that takes pictures from the library on a node's machine still waits so.
It gives the priority up while it replays, or takes over 1 ms to print. Sending 128 kB in a turn, and not 512, made no difference that we could see.
