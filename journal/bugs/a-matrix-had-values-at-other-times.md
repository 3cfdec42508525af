# A matrix had values at other times

**Who found it.** An independent test of reads, on real captures.

**How it showed.** A row of Sampled Values had a sample from 0.75 ms later, which is 13 degrees. A missed report's row repeated the one before. An estimator's result was one row below its inputs.

**Cause.** A row was the picture 999 µs after its time, whatever the sensor, and a cell was NaN only once `stale`, which takes 1.5 periods.

**Fix.** `MatrixTiming` decides for each sensor. Only one of up to 250 reports a second gets the millisecond, as in `publish`. A record before a gap keeps only its own row. A lifted record that is stamped just after a subscription's picture goes in that report's row. A sensor with no rate is NaN while it has no gateway. Each part of a streamed matrix now starts from its own picture, and looks ahead for each sensor's next record, so the parts' ends do not show.

**Wrong guess.** "NaN once a report is due" needs no look ahead, but puts holes in a sensor whose times are merely uneven. It is used only at the span's end, past which a hold keeps nothing to look at.

**Tests.** `tests/system/test_matrix.py`, from `test_only_a_slow_sensor_may_have_rounded_its_time_up` on.

**Cost.** A search for gaps, if a live matrix has sensors with no rate. If one has a gap, the matrix is made from records, not from stored runs.
