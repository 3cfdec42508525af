# A finer step missed records that had not expired

**Found by** an independent test of the operator's tools.

**How it showed.** After `--rollup` went from 1 m to 1 s, records that were 40 s inside the retention got only the old rollup.

**Cause.** A whole leaf was made as soon as its first record was due, and a change of step never took that back.

**Fix.** A leaf is made only once its last record is due. A change of step ends the leaf at the instant that was due then, on the grid of the finer step. A disk that is short of room does not wait for the leaf's end.

**Test.** `Rollup.GetsAFinerStepForEveryRecordThatIsWithinTheRetention`.

**Cost.** Records outlive their retention by up to a leaf, as the manual always said. That used to happen only under a shorter retention than the leaf.
