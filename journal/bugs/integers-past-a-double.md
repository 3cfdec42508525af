# Integers past a double

**How it showed.** The greatest of 2^63 − 1 printed as 2^63, and `count > 9007199254740992` did not begin one above that.

**Cause.** Totals and thresholds are doubles.

**Fix.** Rounding keeps order, so a comparison is in doubt only if value and limit round to the same double past 2^53. Then the stored integer is compared with the limit and
what its rounding lost, and no stored total may stand for such records. A summary carries exact bounds for int64 channels beside its cells, and reads the records
wherever a stored total reaches 2^53. Python adds columns such as `min:int64` when its float64 ones may be rounded.

**Tests.** In `test_read_answers.py`; and `test_reads_against_a_model.py`, whose counts lie near 2^62.

**Cost.** Summaries of such channels are as slow as those of degrees. `Threshold` and `SensorSummary` have a trailing field.

**Not taken.** Adding the bounds to `Aggregate`: indexes store it, so it would have changed a stored format, and old history would still have needed the records.
