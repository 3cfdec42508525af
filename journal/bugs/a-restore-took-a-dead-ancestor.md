# A restore took a dead ancestor

**Found by** an independent test of the tier.

**How it showed.** A cluster had once been restored from its tier. When its `live` was dropped by mistake, `restore --dataset live` brought back the lost cluster's last cut, and exited 0.

**Cause.** A dropped dataset gave way to any other of its name, before ancestors were ruled out.

**Fix.** Ancestors are ruled out first.

**Test.** `test_a_dataset_that_was_dropped_comes_before_its_dead_ancestor`.

**Cost.** None.
