# A lost sensor came back with only one of its groups

**Who found it.** An independent test of the core.

**How it showed.** `recover` registered a sensor that the directory had lost. Summaries and reads by glob then lacked the records from before its move. If its class was lost too, the command failed half-way, and a second did nothing.

**Cause.** It kept one group for each sensor, and moved it there whether or not that group was ready.

**Fix.** It waits until the dataset's groups are back and ready, and takes the sensor through each group that has a record of it.

**Cost.** None.

**What the fix broke.** It first looked only as far as each finished stream's seal, and a script's records may lie a lateness past that. It then looked that much further (`test_a_lost_sensor_comes_back_with_its_latest_records`), [which could take hours](recover-waited-out-the-lateness.md).

**Tests.** `test_a_lost_sensor_comes_back_with_each_of_its_groups`.
