# The cuts never began again

**Found by** an independent test of the tier.

**How it showed.** No cut was made after a dataset returned to a tier whose folder had been deleted, or after the directory's node mounted the folder late. `status` blamed a stalled group.

**Cause.** The cutter remembered a version of a chain that was no longer there, failed in every round, and dropped the error. Reading the code showed three more of the kind. A version was known by its number alone, so one from beneath the mount could be built upon and replace the true manifest. A replica went on believing that its files were stored. And a restored dataset that returned trusted receipts of indexes whose children were in a source that it no longer named.

**Fix.** A cutter lasts for one stay in a tier. If the cuts vanish from a store that has the groups' manifests, they begin again, with those whose snapshots are still listed. A change first reads the latest version again. A replica that finds no claim of its own forgets what is stored, and refills a folder that was deleted if it has evicted nothing. A manifest notes what its group has borrowed. The cutter's error reaches `status`.

**Other ways, and wrong turns.** A tier that has lost even its marker still looks like an empty mount point, and is not refilled until a replica restarts.

**Test.** `test_a_dataset_whose_folder_was_deleted_fills_it_again`, `test_a_folder_that_is_mounted_late_gets_cuts`, `ChainTest.WhatWasWrittenBeneathAMountDoesNotReplaceWhatIsOnIt` and `DeletionTest.AnIndexDoesNotVouchForFilesInASourceThatWasGivenUp`.

**Cost.** Two more requests for each change of a manifest.
