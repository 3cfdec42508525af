# A slow class stalled the cuts again and again

**Found by** an independent test of the tier.

**How it showed.** With a lateness of 4 minutes, the cut stood for 90 s of every 160 s.

**Cause.** A quick group kept eight snapshots past the cut and the eight newest, and dropped those that the slow class had yet to reach.

**Fix.** The cuts tell the groups the longest lateness, and each keeps every snapshot within it.

**Test.** `DeletionTest.AGroupKeepsTheSnapshotsThatASlowerClassHasYetToReach`.

**Cost.** Six more snapshots in the tier for each group and minute of lateness.
