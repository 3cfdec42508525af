# A late record added a gap to a stable span

**How it showed.** `gaps` gained a row when a record from before a sensor's first came late, and a still earlier one moved the row's start. Each gap's count of late records grew too, so two exports of one span differed.

**Cause.** `gaps` read the whole late log, with no revision.

**Fix.** Plain `gaps` does not read the late log. With `--with-late` it counts what that view shows at one revision. A bundle does the same, and says so with `gap_rules`. One without that field is checked by the old rule.

**Not taken.** Giving the list of the late log a revision. Nodes of 0.8.0 would ignore it, and the view already has one.

**Tests.** `test_open_gaps.py`.

**Cost.** Plain `gaps` has no column `late_records`. A device with only late frames shows in the notice alone.
