# A wait and a silent group

**How it showed.** With all three replicas of a group paused, a read with `wait=10ms` was refused after a second.

**Cause.** Silence alone failed no read before several repeats, whatever its wait, so that a busy machine would not refuse sound reads.

**Fix.** That second is kept where it has a use: with no wait, for a group that this reader has never heard and may still be connecting to, and once a replica has
said that it is working on this read. Otherwise a live read ends 0.1 s after its wait, and one of the past gets at least 0.2 s. We first gave it room for a repeat, 0.35 s, but all three have been asked by then, and the audit found that too late.

The audit then found reads 0.2 to 1 s late all the same. A failed read looks for a new roster, and the directory was on the silent nodes. The read now waits
for that only a quarter of its wait, at least 50 ms, and the fetch goes on for the next. We had also kept the second after any reply, even `parked`.

**Tests.** Two in `test_read_endings.py`, and `AChosenWaitIsKeptWhenAGroupThatHasAnsweredFallsSilent`.

**Cost.** A read with a short wait is `unavailable` if a whole group stalls for that long, where it might have been answered late.

**Not taken.** A few round trips in place of 0.1 s: one descheduled process would then refuse reads. Nor does it say `unstable`, since only `unavailable` makes the reader look for a new roster.
