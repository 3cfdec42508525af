# A wait and a silent group

**How it showed.** With all three replicas of a group paused, a read with `wait=10ms` was refused after a second.

**Cause.** Silence alone failed no read before several repeats, whatever its wait, so that a busy machine would not refuse sound reads.

**Fix.** That second is kept where it has a use: with no wait, for a group that this reader has never heard and may still be connecting to, and once any replica has
said anything of this read. Otherwise a live read ends 0.1 s after its wait, and one of the past gets at least 0.35 s, which has room for one repeat.

**Tests.** `test_a_read_does_not_outstay_its_bound`, and `AChosenWaitIsKeptWhenAGroupThatHasAnsweredFallsSilent`.

**Cost.** A read with a short wait is `unavailable` if a whole group stalls for that long, where it might have been answered late.

**Not taken.** A few round trips in place of 0.1 s: one descheduled process would then refuse reads. Nor does it say `unstable`, since only `unavailable` makes the reader look for a new roster.
