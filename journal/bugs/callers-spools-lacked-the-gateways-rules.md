# The spools of callers lacked the rules of the gateway's

**Found by** an independent test of the spools.

**How it showed.** After a restart of `serve`, a quiet point was in a gap with no end. After a restore, nothing named the values that it had accepted. A `write` that overruled the nodes' clocks had its span in doubt only in memory. And `write --spool` died with the reader of its log.

**Cause.** Each of these rules was in the `gateway` command, and not in the library.

**Fix.** The library lists its sensors and its spans in doubt beside the spool, and the next run takes both on. It names unused folders in the log and in `status`, and Python warns. A spooling `write` ignores SIGPIPE.

**Cost.** A writer keeps its sensors through a restart, so one that is meant for another writer must first be written by that one. A former sensor that proves to have another writer is dropped from the list.

**A bug of the fix.** An independent test found that a restart took a sensor from a script that was between two records. A run now asks the groups first, for up to 100 ms, and leaves a sensor that has neither an open gap nor a claim of its slot. If they did not answer it still took the sensor, which was [fixed later](a-restarted-writer-retook-a-sensor.md).

**Tests.** `test_spools_of_callers.py`.
