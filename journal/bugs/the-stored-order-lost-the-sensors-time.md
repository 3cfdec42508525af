# A table in the stored order lost the sensor's own time

**How it showed.** In Python with `order="stored"`, a record of a block had its stamp as its `time`, though it had been lifted or corrected. SQL and Arrow streams took the same path. It was in no release.

**Cause.** A table needs no keys, so its scan asked the decoder to skip them. That switch had been made for summaries, and also skipped the column of times. The test of that path compared only sensors and stamps, and in the benchmark's data every time equals its stamp.

**Fix.** The decoder always gives the times.

**Test.** `ScanOfRuns.*` now compares every column that a table has.
