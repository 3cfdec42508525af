# A prune needed room

**Found by** an independent test of backup and restore.

**How it showed.** On a disk that was quite full, `backup --prune` failed.

**Cause.** It must write a manifest before it deletes anything.

**Fix.** If there is no room, the manifest's twin gives up its own, while the manifest stands.

**Test.** `test_a_prune_frees_a_disk_that_is_quite_full`.

**Cost.** None. It frees nothing if a copy by hard links shares the twin.
