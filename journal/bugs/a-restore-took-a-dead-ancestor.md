# A restore took a dead ancestor

**Found by** an independent test of the tier.

**How it showed.** A cluster had once been restored from its tier. When its `live` was dropped by mistake, `restore --dataset live` brought back the lost cluster's last cut, and exited 0.

**Cause.** A dropped dataset gave way to any other of its name, before ancestors were ruled out.

**Fix.** Ancestors are ruled out first.

**A second way.** So that one dataset's damaged cuts would not keep the others from being restored, such a dataset was at first just skipped. A review showed that its ancestor was then restored in its place. A name alone is now refused while any dataset's cuts are damaged or missing.

**Test.** `test_a_dataset_that_was_dropped_comes_before_its_dead_ancestor` and `test_an_ancestor_is_not_taken_for_a_dataset_whose_cuts_are_lost`.

**Cost.** None.
