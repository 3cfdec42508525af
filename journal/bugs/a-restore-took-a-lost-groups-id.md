# A restore took the id of a group that the directory had lost

**Found by** an independent test of backup and restore.

**How it showed.** Older directory folders were put back, which lacked an added group. A dataset was restored before `recover`. The added group never came back, so `live` could not be read.

**Cause.** The restore numbered its groups from the catalogue alone. `dataset create` also asks the nodes.

**Fix.** The ids start above every group that a running node has, or that an anchor lists.

**Test.** `test_a_restore_takes_no_id_of_a_group_that_the_directory_has_lost`.

**Cost.** One more poll of the nodes in a restore of a whole cluster.
