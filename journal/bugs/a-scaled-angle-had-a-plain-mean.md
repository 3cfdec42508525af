# A scaled angle had a plain mean

**Who found it.** An independent test of reads.

**How it showed.** For an int16 in degrees, 179 and -179 gave NaN, and 0, 0 and 170 gave 56.7.

**Cause.** Nodes know no scales, so the reader scaled their plain mean of the counts.

**Fix.** The plan carries the scale of an angle. It is in a new field, since an old node would have taken the counts for degrees.

**Tests.** `test_a_scaled_angle_has_a_circular_mean`.

**Cost.** Such a summary reads the records. Rollups have no direction for counts, so there it is refused, like any angle in integers. The first version gave NaN, which an independent test showed to be an answer that changes with age.
