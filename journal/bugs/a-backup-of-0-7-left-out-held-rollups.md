# The backup of 0.7.0 left out held rollups

**Found by** an independent test of the operator's tools.

**How it showed.** Its `backup` and `--check` of a restored cluster exited 0, and the backup could not be restored.

**Cause.** [A restore's hold now keeps rollups](restored-rollups-expired.md) beneath their horizon. That release skips those files, but stores the base that lists them.

**Fix.** A backup says that it knows of held rollups. A node gives no other a base that has some.

**Test.** `Rollup.ThatIsHeldIsNotLeftOutByABackupOfAnEarlierRelease`.

**Cost.** `AskChunk` has a trailing field. Such a dataset needs this release's `backup`.
