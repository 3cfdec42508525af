# `of()` a slower sensor had false NaNs

**Who found it.** An independent test of the clients.

**How it showed.** Beside a sensor of 1,000 a second, `of()` one that reported each second was NaN for 9 records before each report, though none was lost.

**Cause.** A value went stale a hundredth of its own period early, so that the report before never stands in for a lost one.

**Fix.** The margin is a hundredth of the shorter of the two periods.

**Test.** `test_of_a_slower_sensor_lasts_for_its_whole_period`.

**Cost.** A read looks back 1% further.
