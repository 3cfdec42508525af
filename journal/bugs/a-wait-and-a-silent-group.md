# A wait and a silent group

**How it showed.** With all three replicas of a group paused, a read with `wait=10ms` was refused after a second.

**Cause.** Silence alone failed no read before several repeats, whatever its wait, so that a busy machine would not refuse sound reads.

**Fix.** That second is kept where it has a use: with no wait, for a group that this reader has never heard and may still be connecting to, and once a replica has
said that it is working on this read. Otherwise a live read ends 0.1 s after its wait, and one of the past gets at least 0.2 s. We first gave it room for a repeat, 0.35 s, but all three have been asked by then, and the audit found that too late.

The audit then found reads 0.2 to 1 s late all the same. A failed read looks for a new roster, and the directory was on the silent nodes. The read now waits
for that only a quarter of its wait, at least 50 ms, and the fetch goes on for the next. We had also kept the second after any reply, even `parked`.

The audit still found reads a second late if every node was paused, and a reading of the code found two ways. One was a read on which a replica had begun: it
now gets 0.45 s, or its wait if that is longer. The other was a reader that had heard its groups only through collectors, and so took them for new: it gets 0.2 s.
We first gave the former 0.2 s from its next repeat. Its test refused that: a replica at work is asked again only every 0.25 s, so a sound one seemed silent.

**Tests.** Two in `test_read_endings.py`, and the three `AChosenWaitIsKept...` in `tests/unit/reader`.

**Cost.** A read with a short wait is `unavailable` if a whole group stalls for that long, where it might have been answered late.
So is one whose answer fills a slow link for that long. The default wait of a second is as patient as before.

**Not taken.** A few round trips in place of 0.1 s: one descheduled process would then refuse reads. Nor does it say `unstable`, since only `unavailable` makes the reader look for a new roster.
