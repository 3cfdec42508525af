# A hold that began in a lost span could not be read

**Who found it.** An independent test of the operator's tools.

**How it showed.** With `--allow-lost`, `events` and `gaps` of a held span were `expired` once the retention had passed the start of the lost span, in which the hold began.

**Cause.** A picture in a gap is that of the gap's start, and nothing kept that instant.

**Fix.** The directory lengthens the margin of any hold that begins in a lost span, back to that span's start. It does so where it lists lost spans, so one rule serves an operator's hold, a trigger's, and one that was there before the loss. The hold is shown as it was given.

**Not taken.** Having each replica keep that one instant. Only the group that was recovered knows of the span, and the read asks the others too.

**Cost.** Such a hold also keeps what the other groups recorded in the lost span.

**Test.** `test_a_hold_that_begins_in_a_loss_can_be_read_with_a_gap`.
