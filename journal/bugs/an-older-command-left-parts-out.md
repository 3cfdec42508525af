# The commands of 0.6.0 left parts out

**Found by** an independent test of backup and restore.

**How it showed.** Its `backup` of upgraded nodes replaced a sound backup with one that lacked the rollups' files. Its `restore` of a newer backup dropped the scales, so -9.4 A read as -83 A. Both exited 0.

**Cause.** A decoder skips fields that it does not know, and the backup's format was raised only for cases that someone had thought of.

**Fix.** A manifest has format 4 and names its release, and any earlier release refuses it. Backups of 0.7.0 exist already, so the directory refuses the entries of a `restore` of 0.6.0, and a node gives its `backup` no base that lists rollups.

**Test.** `test_older_commands.py`.

**Cost.** Once this release has written to a folder, 0.7.0 cannot use it. The refused `backup` of 0.6.0 exits 5 with a wrong reason, since its protocol has no place for one.
