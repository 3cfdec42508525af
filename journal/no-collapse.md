# No collapse

**The problem.** At 85 to 100% of its cores, `real-fleet` did not recover from one hiccup. Its memory grew, and pictures stayed seconds behind.

We scaled it to four cores, with its chains and readers, paused every node and gateway for a second, and sampled each kind of thread's CPU once a second. All figures are single runs on a machine that was also compiling. They show sizes, and not small differences.

## Rewriting took the live priority

We had expected the gateway's spool to be the cause. But at 13 groups the live threads needed only 2.6 of the four cores, and still fell behind.
A worker that was short of a quarter of a core [borrowed the live priority](lending-the-priority.md). Ten nodes share each core, so once rewriting was overdue every one of them was short for good, and they took up to 2.3 cores in turn with the live threads.

Rewriting is now owed half of what its own live thread takes, up to that quarter. So it takes at most a third of a node's time from pictures, however many nodes share the core. It still gets every core that nobody else wants.

| 13 groups, about 120% of the cores with rewriting | Median lag, in the last 4 s | Reads refused, of 1,208 |
|---|---|---|
| Before | 54 to 3,600 ms, rising | 618 |
| After | 5.7 to 6.1 ms | 324, nearly all in the first 3 s |

Past the machine's capacity the log now grows, where the spools did. That costs more disk, and no picture.

| Option | Why not |
|---|---|
| A second real-time priority, beneath the live one | It needs a higher limit from the operator, starves look-ups, and still needs a rule for when live threads take everything. |
| A small fixed share | What is small for one node is the whole machine for 300. |
| Lend only once the disk is short | The runtime knows nothing of the disk, and a long log also slows a start. |

## A standby never caught up

A pair's acks had taken 12 to 33 s in overload. They were the standby's, and were no acks.
A standby drops what it has heard once a replica has found the keys. Fresh keys are found in memory, but after a hiccup the search needs a worker, which had the lowest priority and no loan. Meanwhile the standby spooled all that it heard, at the live priority, which took the cores that the search lacked.
Its backlog then outlived the retention, and it answered each record `unknown`.

| 8 groups with standbys, at 100% of the cores, paused for 0.7 s | The slowest verdict | The standby stops spooling |
|---|---|---|
| The search has the lowest priority | 19.2 s | Only once the load has ended |
| It has an ordinary priority | Not recorded | The same |
| It borrows the live one, as a frontier's searches do | 1.4 s | After 5 s |

A replica runs one such search at a time and then rests, so the loan is bounded.
