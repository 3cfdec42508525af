# A restore dropped datasets that were not its own

**Found by** an independent test of backup and restore.

**How it showed.** `restore --dataset live` exited 0 and deleted ten records that had been acknowledged 0.2 s after it began. And in a cluster that was set up but had no sensors yet, restoring one archive dropped every other dataset, with its settings and triggers.

**Cause.** The command checked that `live` had no sensors, polled the nodes, and then sent a plain drop. A cluster with no sensors at all was taken for a new one, and emptied.

**Fix.** The drop is an entry that the directory takes only at the version of the catalogue that was checked; otherwise the command checks again. One `--dataset` is always restored beside the others. A restore of several drops only their namesakes and what an interrupted restore had made, which the directory's log shows. A dataset whose groups know of sensors that the catalogue has lost is not taken for unused.

**Other ways, and wrong turns.** A new field in the drop's message would have been ignored by a directory of 0.7.0. The entry that a whole restore begins with has the guard already, so that is used. The `restore` of 0.7.0 still has the race: its drop cannot be told from an operator's.

**Test.** `test_records_that_are_saved_as_a_restore_begins_are_kept` and `test_a_restore_leaves_the_datasets_that_it_does_not_bring`.

**Cost.** A new cluster keeps its empty `live` after `restore --dataset OTHER`.
