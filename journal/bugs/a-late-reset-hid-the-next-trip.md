# A late reset hid the next trip from a trigger

**Who found it.** An independent test of the clients and connectors.

**How it showed.** A relay tripped, its reset was late, and it tripped again on time. `events --with-late` showed both trips, but a trigger `--with-late` held only the first.

**Cause.** The trigger walked the final view, and the late view only across each backlog, where it fired only at late records. The second trip is no change in the one, and no late record in the other.

**Fix.** The check of backlogs walks both views, and fires wherever the late one alone has a beginning. It follows a sensor past its backlog for as long as the condition is met in the final view alone. Nothing of that is stored: a watcher that starts, or that selects a new sensor, compares the two views once.

**Cost.** Only for triggers `--with-late`. A backlog's span is read in both views. From a late reset until the sensor's next good value, each check reads that sensor in both views too.

**Tests.** `tests/system/test_late_resets.py`, with the reset before and after the second trip, and with a restart between them.

**Also found.** After a restore from a tier, the late view has no picture at the very end of the lost span, where a backlog's check could start. It now starts a nanosecond later.
