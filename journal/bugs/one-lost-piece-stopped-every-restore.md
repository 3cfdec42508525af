# One lost piece stopped the restore of other datasets

**Found by** an independent test of the operator's tools.

**How it showed.** A piece of one dataset's catalogue was missing from the tier. `restore` stopped there, and each later dataset had to be named by hand.

**Cause.** The first error ended the loop.

**Fix.** A dataset whose cut has lost a piece is named, the others are restored, and the command exits 7.

**Test.** `test_a_lost_catalogue_stops_only_its_own_dataset`.

**Cost.** None.
