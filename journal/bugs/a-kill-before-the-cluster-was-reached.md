# A kill before the cluster was reached went unreported

**How it showed.** A gateway started while the nodes were down, and was killed. Its last frames were in no log, and no span was reported.

**Cause.** The spool's marker is written once there is a catalogue, but frames are heard from the first moment.

**Fix.** The command has a marker of its own, beside its files of waiting records, from before the first frame is read. The next run
hands that span to the spool, and removes the old marker only once the spool's has it.

**Test.** `test_a_kill_before_the_cluster_is_reached_is_reported`.

**Cost.** One more small file for each run, synced at the start.
