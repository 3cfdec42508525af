# One PMU's STAT hid the other PMUs of a table

**How it showed.** In a concentrator's export, East was dead and West had a dip. `events` found nothing.

**Cause.** The table was one sensor, and any STAT set `bad_data` on the whole row.

**Fix.** Each PMU becomes a sensor, as it does in a capture. Where the headings do not show whose a column is, and a STAT's bad rows make that matter, the file is refused. `--stat-covers` settles it.

**Not taken.** A quality word for each PMU in one sensor: readers of 0.8.0 find words by other names, and would show a dead PMU's values as good. Splitting only if the STATs differ: two days' exports would then make different sensors.

**Cost.** Such a table has other sensors than in 0.8.0. `--stat-covers row` gives the old ones.

**Tests.** `PmuColumns.*`, `test_a_dead_pmu_hides_no_other_pmus_dip`.
