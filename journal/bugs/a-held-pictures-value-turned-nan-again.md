# A held picture's value turned NaN for a record just before the hold

**Who found it.** An independent test of reads.

**How it showed.** `v - of("ref", v)` was -7 in a held picture, and NaN once the retention had passed. The sensor had reported 0.5 s before the instant, just outside the hold.

**Cause.** Any record that was older than its expression looks back was taken for that of a long-dead sensor, and [worked out from the picture alone](a-held-pictures-value-turned-nan.md).

**Fix.** If that gives NaN, the instant is past the retention, and the sensor had reported within a retention before it, the read is `expired`, and names the sensor.

**Not taken.** Refusing every such picture. One dead sensor would then stop every live picture with a derived channel. Searches for events keep the NaN too: for them it only means that the state at the start is not known.

**Test.** `test_a_held_picture_keeps_its_value_or_is_refused`.

**Cost.** Such a picture is refused for all its sensors, until that one is left out.
