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

## A thread that was behind kept its core

Real-time threads of one priority take turns of 100 ms. A node that was behind did not sleep, so a gateway on its core could wait several such turns, which adds up to a grace. We think that this is how on-time records came to be `late`, but we never reproduced that, even at 260% of the cores.

Gateways, starting processes and replicas that were far behind each had a rule of their own for yielding. Now any live thread yields once it has run for a millisecond without sleeping, and those rules are gone.

## Old pictures read each batch again

A reader that is behind asks for many old instants, and several fall in one batch. Each read and checked that batch anew, which was 73% of the look-up thread. A replica now keeps the batches of its last old picture.
The oldest held reads can still take 7 s on a machine with no core to spare, since look-ups have the lowest priority.

## Spooling

An entry was encoded and then copied, a shelved batch was reported record by record, and its order was worked out twice. None of that is done now.
With the last two sections' changes, 13 groups refused 242 reads where they had refused 324, and were back after 1.5 s where they had taken 3.1. We did not measure the three apart.

## A backlog with chains

One group of three is paused for 3 s, beside 20,000 chains a second. On four cores that load leaves nothing to spare.

| Change | Seconds judged in a second, on four cores |
|---|---|
| Before | 0.45 |
| Open questions are a vector that is skipped quickly, and a node walks its reports and the keys asked for together | 0.85 |
| Also, a replay leads its seal by 20 ms, and not by 100 | 1.05 |

Every record within the lead is looked at again on each piece of news, so the cost goes with the lead. But with hops of 20 ms any lead under 100 ms leaves the link idle. A lead that grew with the round trip did not mend that, since only repeated questions are timed. So the lead is 100 ms whenever a batch has been unacked for 10.

On six cores, of which the run takes five, pictures stayed over 3 s behind with the long lead alone. With both they are back about 4 s after the pause ends.

To wake only the records whose cause has been settled would save about a quarter more, going by the profile.

## A gateway that wakes

It judged the old frames that its sources had kept, on its way to the first on-time one. It now passes them to its late lane unjudged. The second stall fell from 2.2 s to 1.5 s.

The rest is the reading, and we found no safe way round it. A source is read in order, and an on-time record may be behind the old ones. To reopen the stream only once they are read would let the frontier pass that record, which P10 forbids. A burst of late records on a live connection is the same case.
