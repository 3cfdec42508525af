# A passing disk error stranded a group that had a dead node

**How it showed.** One node was dead, and another's disk was full for three seconds. No process restarted, but the group
waited for `recover --trust-disks`.

**Cause.** A store that fails is opened again under a new, unverified replica, as if its disk might have been swapped for an
old one.

**Fix.** The node remembers the promise, the config and the counts that were synced when the store failed. If the reopened
disk is intact and shows as much, its word still counts towards a majority (S3). It answers reads only after the next term,
as before.

**Test.** The story `passing-disk-error-with-a-replica-dead`, and
`test_a_group_with_a_dead_node_outlasts_a_passing_disk_error`.

**Cost.** None.
