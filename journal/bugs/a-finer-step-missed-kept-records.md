# A finer step misses records that have not expired

**Found by** an independent test of the operator's tools.

**How it showed.** After `--rollup` went from 1 m to 1 s, records that were 40 s inside the retention got only the old rollup.

**Cause.** A whole leaf is made as soon as its first record is due, and a change of step never takes that back.

**Tried, and undone.** We made a leaf only once its last record was due. That mended it, but kept up to a leaf more on the disks, which is a day's records at a step of a day. We then let only leaves of up to a minute wait. That left the worst case open, and records expired a whole leaf at a time, so the reproduction of [an earlier loss](records-expired-without-their-rollups.md) could no longer be set up.

**Not taken.** A partial leaf for each minute would make a day's rollup 1,440 times as large. The old rollup cannot be made again, since its first records are gone.

**Fix.** The promise was wrong, and not the leaf. A new step begins at the end of the last leaf that may have been begun, and `dataset set` prints that instant. The compactor rounds it, so a replica that is short of room keeps to it too, and no config changes.

**Still open.** A fault that a test of the first try showed in the older code too: the log is not rewritten while one long leaf is made, which can fill a disk.

**Tests.** `Rollup.GetsAFinerStepFromTheInstantThatIsAnnounced`, `LongStep.GivesWayToAFinerOneAtTheEndOfItsLeaf`, `test_a_new_step_applies_from_the_instant_that_is_printed`.
