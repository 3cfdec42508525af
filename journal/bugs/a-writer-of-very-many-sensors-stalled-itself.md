# A writer of very many sensors stalled itself

**How it showed.** In an independent test of the limits, `write` of one value to each of 500,000 sensors failed, and stalled the group's pictures for seconds. Another test found the same when 80,000 sensors of a script were moved at once.

**Cause.** Several things grew with all of a writer's sensors, and were done every 20 ms or in every turn. Once they kept it silent for its grace, its stream was closed, and it claimed every sensor again, which was more work still.

**Fix.**

| What grew | Now |
|---|---|
| Withdrawing or denying a sensor searched the list of unsettled ones. | That takes constant time. |
| Each cut looked at every unsettled sensor for a rival. | Only if one has a rival |
| Requests to claim, and to load keys, were repeated every 20 ms, however long they and their answers were. | The wait grows with their length. |
| The look at idle memory walked millions of free pieces with the heaps locked. | It skips a process that is growing fast. |
| Going through a config of a million claims takes longer than a script's grace. | A stream may be silent for 1 µs more for each claim past 50,000. |

**Cost.** Pictures wait a second longer for a dead writer of a million sensors in one group, and so does its standby. A config still lists every claim, so each term still costs what the whole list does. Claims as runs of ids would end that, and need a new feature level.

**Tests.** `IndexList.*`, `Resending.AVeryLongClaimGoesAgainSeldom`, and `benchmarks/limits.py` for the time.
