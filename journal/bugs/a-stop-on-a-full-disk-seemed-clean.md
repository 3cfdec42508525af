# A stop on a full disk passed for clean

**How it showed.** In one simulated run, records were lost, `finish` succeeded, and the next run reported no span.

**Cause.** The spool ended its trouble if no failure was later than the marker's write began. A write that failed before the next turn
did so at the same `now`.

**Fix.** Setbacks are counted and not timed. The marker goes only once a review of all that waits has been written and synced, and no
earlier span is still to be told.

**Test.** `Spooled.AStopOnAFullDiskIsNotClean`. The simulator no longer excuses a loss because the spool was failing, unless the disk
refused even the marker.

**Cost.** None.
