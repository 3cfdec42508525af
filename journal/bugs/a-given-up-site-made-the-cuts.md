# A site that was given up went on making the cuts

**Found by** an independent test of recovery with a tier.

**How it showed.** Two of three nodes were cut off from everything but the tier, and the third was recovered by force. In 8 of 18 cuts, a restore exited 0 with 1 of 31 saved records. In another run the lost site had let the tier delete a span that the survivor still kept, and no cut was ever made again.

**Cause.** Snapshots and cuts did not name their branch, so the two sites raced for each. And a snapshot that needed any span which the tier had let go was refused.

**Fix.** A manifest and the cuts each keep the latest branch that they have seen (O7). A replica or a directory of an earlier one writes nothing more, and no new cut takes its snapshots. Its last cut stays as an earlier copy, since that may have records which the recovery lost. A snapshot leaves out whatever the tier has let go, as if it had expired.

**Other ways, and wrong turns.** The first version skipped a snapshot whose base was beneath all that the tier keeps. A quiet group's base may stay there for ever, though its log has all that is needed. Uploading the span again was considered and not built: a deleter that was paused may still remove those objects, and the receipts of indexes would go on vouching for files that are gone.

**Test.** `test_the_cuts_are_those_of_the_recovered_history` and `DeletionTest.ADirectoryThatWasGivenUpNeitherCutsNorPurges`.

**Cost.** The tier keeps a week more after a forced recovery. Nodes of 0.7.0 do not heed the branch.
