# `status` failed in a cluster that had no `live`

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `live` was dropped, a plain `status` exited 1 and showed no node, though another dataset was in use.

**Cause.** `live` is the default of `--dataset`, and a dataset that is missing was an error however it had been chosen.

**Fix.** If no dataset is named, and there are others, that is a warning which lists them.

**Not taken.** With no dataset at all it still exits 1, since a script may go by that to wait for a new cluster.

**Test.** `test_status_works_in_a_cluster_that_has_no_live`.

**Cost.** None.
