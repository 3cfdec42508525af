# One dataset stopped the backup of all

**Found by** an independent test of backup and restore.

**How it showed.** No dataset was backed up beside an interrupted restore, a group with no majority, a drain or a drop. A backup that did copy a half-restored dataset made every later one fail.

**Cause.** The backup gave up at its first error, knew only the cluster's mark of a restore, and kept the rosters that it began with.

**Fix.** A dataset that is being restored is left out, of older folders too. One that cannot be copied stays as the last backup had it, with the catalogue of that time, and the command exits with its error after it has committed the rest. If its group has moved, it is tried again. A review showed that `restore --dataset` then took a dropped namesake for a dataset that had never been copied, so that now needs `--copy`.

**Test.** `test_backup_of_the_rest.py`.

**Cost.** A backup that exits 3 or 5 may now have written a new manifest. Errors that exit 8 still write nothing.
