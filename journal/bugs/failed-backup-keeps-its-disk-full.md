# A failed backup kept its disk full

**How it showed.** A backup filled its disk. The dataset that was too large was dropped, and the next backup failed as well.

**Cause.** Only a backup that succeeded deleted anything.

**Fix.** A backup first deletes the folders of groups that neither the manifest nor the catalogue has. One that runs out of
room deletes all that the manifest does not need, so a shorter retention helps too.

**Test.** `test_a_backup_reuses_the_room_that_a_failed_one_took`.

**Cost.** After a full disk, the next backup copies those files again.
