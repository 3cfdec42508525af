# A retired relay gained a gap once its history was rewritten

**Who found it.** An independent test of the core.

**How it showed.** A relay's writer was killed, and the relay was retired, restored and written again. `gaps` of a span in the retirement listed nothing at first, and a gap once the log had become blocks.

**Cause.** A retired sensor has no gap after its last record. That record was taken from its stretches, and one from a block covers a whole strip, which may reach past the span.

**Fix.** It is taken from the picture at the span's end.

**Not taken.** Cutting the stretch to the span. That does not say whether a record lies between the silence's end and the span's.

**Test.** `test_a_retired_relay_gains_no_gap_from_the_records_after_its_return`.

**Cost.** One more picture, if a retired sensor has a silence in the span.
