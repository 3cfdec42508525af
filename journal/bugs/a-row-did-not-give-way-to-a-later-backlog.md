# A file's row did not give way to a later backlog, and cut times doubled reports

**Who found it.** Two independent tests of the fixes to amendments.

**How it showed.** A file with times in milliseconds filled a gap, and then the sensor's backlog came: `--with-late` showed two reports in three twice. At 720 a second, a file that cut its times doubled 111 of 500 records that were already there.

**Cause.** The import matched rows to records within half a period, but the replicas, which match a later backlog, knew only 1 µs. And a time that is cut by most of a period is nearer to the report before its own.

**Fix.** A row's key follows from its time. It is now up to 999 ns short of that, which says how far from it a record may be: 0.45 periods, and never over half the way to the next row. No earlier key was short, so stored revisions keep their bytes, and such keys are given only once every replica knows of them. Expiry keeps 50 ms more beside a hold.
The first version hid a true row: cut to the millisecond, it lay just after the last record before its gap. So the reach is also at most a period less the unit.
A new kind of key was the first idea, but the key has no bit left. Moving the rows onto the sensor's grid would have changed the times that the user gave.

The import counts the records that have a row beneath their time and none where rounding would put it. If those prevail, it searches again with the records' times cut as the file's are.

**What the fix broke.** An independent test found that a short file at 960 a second seemed to come at 1,000, which skipped the bound for cut times. The sensor's own period now counts too.

**Tests.** `test_a_row_gives_way_to_its_backlog`, `test_a_burst_does_not_give_way_to_a_slow_backlog`, `test_coarse_times_fill_just_the_gap`.

**Cost.** A second pass over the records, for a fast file that cuts its times. A row that is cut by over 0.45 periods, above 450 a second in milliseconds, may still not give way to a backlog that comes after it.

**Closed by a refusal.** No matching is exact once the unit nears the period, so `--amend` now refuses times whose unit is over 0.4 periods, and the second search is deleted. The bound is 0.4 and not 0.45, since a key rounds its tolerance down. Times that are whole periods apart are still accepted, as milliseconds at 1,000 a second are, unless the sensor's own record shows that they were cut. Of 150 random rates, units and offsets, 96 showed each report once and 54 were refused. See `test_times_too_coarse_for_the_rate_are_refused` and `test_milliseconds_fill_just_the_gap_and_give_way`, which replaces `test_coarse_times_fill_just_the_gap`.
