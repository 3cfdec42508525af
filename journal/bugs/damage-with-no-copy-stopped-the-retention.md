# Damage that no copy could mend stopped the retention

**Who found it.** It was a known issue, and an independent test of the upkeep showed it.

**How it showed.** With rollups, one flipped byte in an object that only the tier had, or in a held block on every replica, kept every later record from expiring. A file of the late log did the same, even without rollups.

**Cause.** Records expire only after their rollups, and the rollup waited for the repair. Only a merge could end the wait, by deleting the damaged span. That is wrong for a held block, and for an object that may be put back.

**Fix.** Nothing has to be deleted to go on. Once a merge with each peer has failed because that peer could not give the file, the file is beyond repair. The rollups then pass over its unreadable slices, as they pass over the gaps between holds, and summaries of those are `expired`. A file of the late log stays, unsifted, since any of its entries may belong in later pictures. The queue of repairs gives its places to the files that the retention needs first.

**Cost.** An object that is put back after its span is past the retention gets no rollup. A peer that is down is still waited for.

**Tests.** `test_a_damaged_object_does_not_stop_the_retention`, and `RollupOfDamage.Passes*`.

**A second stall.** The test failed once in five runs. Once one replica had passed and deleted the span, each of the other two gave up its merge with that one, hoping for better from the other, and so never counted it as tried. Restarting those two showed it in two runs of two. Such a peer now counts, and the test has the restarts.

**Kept.** The merge that writes an unheld block off. It also lets the peer's blocks, which may be cut elsewhere, mend the other damage.

**Left.** While a file of the late log whose outline is damaged everywhere is within the retention, no new rejected records can go beneath the base, since they could be repeats of its entries.
