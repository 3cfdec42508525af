# Backups and restores across releases lost data in silence

**Who found it.** An independent test of upgrades.

**How it showed.** `backup` of 0.8.0 left out the mark of a span that a forced recovery had lost. Its `restore` took an old cut of a tier with branches. And a new `restore` filled nodes of 0.8.0 with blocks that they could not read. All three exited 0.

**Cause.** Neither command told the nodes its feature level, and `restore` asked of the nodes only that of 0.8.

**Fix.** Both now give their level. A group with such a mark gives no base to a backup that has none, and the directory refuses such a restore if it is from a tier. `restore` needs nodes with the level of the backup's groups.

**Cost.** The commands of 0.9 and 0.10 send the same bytes as those of 0.8.0, so they are refused in those two cases too. An old `backup` says only that a node "moves on faster than it can be copied". A refused `restore` may have dropped the new cluster's empty `live`.

**Tests.** `Rollup.IsGivenToNoBackupThatMayLeaveOutTheMarkOfALostSpan`, `ARestoreWithNoLevel.IsRefusedOnlyForATier` and `test_a_restore_refuses_an_old_node_and_changes_nothing`.

**Left.** `backup` of 0.8.0 still says that a node has no sound copy of a block whose format it does not know. It fails and writes no backup, but the words are that program's. Refusing it sooner would refuse every `backup` of 0.10 too, and in words that are no better.
