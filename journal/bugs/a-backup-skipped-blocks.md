# A backup that exited 0 could not be restored

**How it showed.** A tester killed the backup's source while it ran. `backup` exited 0, and `restore` exited 7 for a missing file. The folder's last good backup was gone.

**Cause.** The copier remembers which indexes it has copied with all beneath them, but it copies only what the base keeps. The second source had been down for a while, and so kept more.
Its indexes were skipped, and the count of files before the commit opened only indexes.

**Fix.** What is remembered is dropped when a base keeps anything that the last did not. And no manifest is written unless each of its files is there, at its size.

**Test.** `test_a_backup_is_whole_if_its_second_source_keeps_more_than_its_first`.

**Cost.** One `open` for each file of a backup.
