# A finer step missed records that had not expired

**Found by** an independent test of the operator's tools.

**How it showed.** After `--rollup` went from 1 m to 1 s, records that were 40 s inside the retention got only the old rollup.

**Cause.** A whole leaf was made as soon as its first record was due, and a change of step never took that back.

**Fix.** A leaf is made only once its last record is due. A change of step ends the leaf at the instant that was due then, on the grid of the finer step.

**Broken by this fix, and undone in part.** At first every leaf waited. An independent test then filled, with a step of two minutes, disks that had fitted: a step of a day would keep a day more. So a leaf of over a minute, or any on a disk that is short of room, is made ahead as before, and there the bug stays. A partial leaf for each minute would make a day's rollup 1,440 times as large. The old rollup cannot be split, since its first records are gone. That test's disks also fill with the older code, for another reason that is still open: the log is not rewritten while one long leaf is made.

**Test.** `Rollup.GetsAFinerStepForEveryRecordThatIsWithinTheRetention`, and `LongStep.*`.

**Cost.** Records outlive their retention by up to a leaf, as the manual always said. That used to happen only under a shorter retention than the leaf.
