# After a restore, a moved sensor's keys were sought in the old cluster's groups

**How it showed.** A retry of a saved key had no answer, or was `late`. One on-time record that needed a look-up stalled
every picture of its dataset.

**Cause.** A restore gives groups new ids. It changed the group that a move names, but not the earlier stays inside the
move's note, which are in the gateway's own encoding.

**Fix.** The gateway's code renumbers those too, in the log and in the base.

**Test.** `test_moved_sensors_keep_their_keys_through_a_restore`, and the same on the last release's backup in
`test_old_data.py`.

**Cost.** None. A cluster that an earlier release restored keeps the wrong ids in its notes, and must be restored again from
the same backup.
