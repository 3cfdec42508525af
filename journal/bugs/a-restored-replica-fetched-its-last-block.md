# A restored replica fetched its last block back from the tier

**Who found it.** An existing test, which failed when it ran alone and passed beside other load.

**How it showed.** A cluster that was restored from a tier had a block on its own disks.

**Cause.** Ages now count from the whole dataset's frontier, so by its ages a restored base had not been stable to its end. That was read in the code.

**Fix.** A restore notes its base as stable up to the cut.

**Tests.** `test_a_new_cluster_attaches_to_the_tier`.

**Cost.** None.
