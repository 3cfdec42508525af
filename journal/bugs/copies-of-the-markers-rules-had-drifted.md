# Copies of the marker's rules had drifted

**How it showed.** It did not. Both faults were found by reading, as the copies were made [one](../one-spool.md).

**Cause.** A gateway that took on another run's spool removed its witness and its marker with no sync between them. A loss of power could leave the witness alone, which is reported as a loss since 1970. And the marker of frames with no sensor was written through a descriptor, so if its folder was removed during a run, the later statements went nowhere.

**Fix.** All use `MarkerFiles`, which syncs between the two removals, and opens the marker by name for each statement.

**Tests.** `TakenUp.AFolderThatIsRemovedDuringARunIsSpanned`. The heir is on the real disk, so no test cuts its power.
