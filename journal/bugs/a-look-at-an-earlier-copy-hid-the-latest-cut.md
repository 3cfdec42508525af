# A look at an earlier copy hid the latest cut

**Found by** an independent test of the operator's tools.

**How it showed.** After a cluster was lost, `--copy 1` was restored under the dataset's own name. A later `restore` exited 0 with that one, and lacked all between the copy and the last cut.

**Cause.** A dataset gave way to any heir that was restored after it had stopped, from whichever cut.

**Fix.** It gives way only if the heir, or a source of the heir, took its last cut. Otherwise the command asks for `NAME@ID`.

**Test.** `test_a_look_at_an_earlier_copy_does_not_hide_the_latest_cut`.

**Cost.** It also asks if the old cluster made one more cut during the restore.
