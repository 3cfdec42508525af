# A backup deleted rollups that an earlier copy needed

**Found by** an independent test of the operator's tools.

**How it showed.** `--check` called the copy whole, and `restore` exited 7.

**Cause.** An index of rollups was taken for complete if the base kept the records of its span, as under a hold. The earlier copy then skipped it.

**Fix.** It goes by the kept spans of the index's own tree.

**Test.** `test_backup_of_rollups.py`.

**Cost.** None.
