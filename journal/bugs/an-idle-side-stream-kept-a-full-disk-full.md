# An idle side stream kept a full disk full

**How it showed.** `test_a_hold_and_a_retention_free_two_full_disks` failed twice on a busy machine. The retention freed the disks, a backlog filled them again within a second, and no read was
answered from then on. With less history on the disks it failed in most runs.

**Who found it.** CI.

**Cause.** The replica with room had stored more than the two full ones could fetch. So the next view, whose marks include that, never came into force, and nothing more was delivered.
That is harmless while retention frees what is beneath the frontier. But the base also stays beneath the late frontier (L3), and an idle side stream seals only when it is asked, which was once something had expired.
By then its batch could not be delivered, and 57 MB of expired log stayed for good.

**Fix.** A replica with under 128 MB free asks for that seal whenever the frontier is a megabyte of log ahead of it.

**What the same runs then showed.** A full replica looked for expired log, and for room, once a second each. So a tight disk with a retention of 2 s took less than the ingest, and never caught up. With a brief retention it now looks every 100 ms.
The test passes with 8 s of history to free, where it writes 15. With less, the backlog drains too slowly or not at all, as the disk is too small, but the frontier never stops.

**Wrong guesses.** That the last change to the compactor had caused it: the first failure was before that. Then a backlog with no seal, as [before](a-backlog-was-saved-with-no-seal.md). A print of both frontiers showed the cause.

**Not taken.** Letting a fetch for a view use more of the reserve. Nothing bounds how far the third replica is ahead.

**Test.** `Retention.AnIdleSideStreamKeepsNoExpiredLogOnAFullDisk`.

**Cost.** On such a disk, one empty batch in each side stream for each megabyte of log.
