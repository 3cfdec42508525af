# A restore met the directory's own change

**How it showed.** A restore was run again just after one had been killed, on a cluster half a second old. It exited 8, "someone else is changing the cluster", and nobody was. Nothing was lost.

**Who found it.** The audit, with seed 1, in a run of CI.

**Cause.** A restore's first change holds only if the catalogue is still as it saw it. The directory makes changes of its own, and a killed restore's last may land late. The logs do not show which it was.

**Fix.** If the catalogue has moved on, it looks again, with all its checks, for up to ten seconds.

**Test.** `test_a_restore_begins_though_the_directory_changes_meanwhile`.

**Cost.** Of two restores at once, the later is now likelier to take over, and the earlier to fail.
