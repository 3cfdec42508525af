# Spooled values with no time took the time of the restart

**Found by** an independent test of the spools.

**How it showed.** A breaker opened and closed in an outage, and `serve` restarted. Both values were saved at the outage's end, so no picture showed it open.

**Cause.** An untimed record took the clock when it was stamped, and not when it came.

**Fix.** With a spool it has the time of its arrival, which is kept as an uptime while the clock is unconfirmed. A backlog of such records holds the seal, so each is stamped at that time unless it is final. Then its stamp is lifted. A line that waits in `write` for its sensor keeps the time at which it was read. A spooled record whose sensor has gone to another writer is now logged, where it was dropped as `invalid`.

**Cost.** After an outage, pictures wait for such a backlog as for a timed one. Such a record may have the flag `lifted`.

**Tests.** `LeftRecords`, `test_lines_that_wait_for_their_sensor_keep_their_times_and_order`.
