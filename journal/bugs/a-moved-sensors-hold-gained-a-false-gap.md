# A moved sensor gained a false gap under a hold

**Who found it.** An independent test of the core.

**How it showed.** A sensor with no rate had been moved, and its writer was killed just after the end of a hold. Once the retention had passed, `gaps` listed a gap inside the hold.

**Cause.** Only the group that has a silence [keeps the picture at its end](a-held-span-gained-a-false-gap.md). The reader asked all the sensor's groups, got `expired`, and for a moved sensor guessed from the end of the span.

**Fix.** It then asks that group alone. If even that has no picture, the gap is in doubt, and `gaps` refuses.

**Test.** `test_a_moved_sensor_gains_no_gap_under_a_hold`.

**Cost.** One more picture for each such silence.
