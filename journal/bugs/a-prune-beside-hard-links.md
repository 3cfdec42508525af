# A prune failed on a full disk beside a copy by hard links

**Found by** an independent test of backups.

**How it showed.** `--prune` exited 1 with no room.

**Cause.** It made room by deleting the manifest's twin, which the copy still linked.

**Fix.** With no room it marks the copies by empty files, deletes their data, and writes the manifest when it can.

**Test.** `test_a_prune_needs_no_room_beside_a_copy_by_hard_links`.

**Cost.** None.
