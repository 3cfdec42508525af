# A change during a backup was half restored

**Found by** an independent test of backup and restore.

**How it showed.** A sensor that changed class was listed in the new class and pictured in the old. After `--rollup none`, the only copy that had the rollups deleted them as it was restored.

**Cause.** The catalogue is taken after the records, in a backup and in a tier's cut.

**Fix.** `restore` carries out changes of class as `sensors` does. It gives the rollups the longest life that any settings had since their base was written.

**Other ways, and wrong turns.** The first try looked through entries that the replay had already moved from, and found nothing.

**Test.** `test_changes_that_are_made_during_a_backup_are_not_half_restored`.

**Cost.** A restored dataset may have rollups on, although they were turned off just before the backup ended.
