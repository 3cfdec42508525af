# An export showed a trip before it came

**Who found it.** An independent test of exports.

**How it showed.** An export that began in bad data had TRIP set 400 ms early.

**Cause.** Status channels started from the first good row, which was still to come.

**Fix.** The export searches back by summaries for each one's last good state, and otherwise uses the normal state.

**Tests.** `test_an_export_that_starts_in_bad_data_has_the_earlier_states`.

**Cost.** A few more reads for a sensor that starts in bad data. Those earlier records may expire outside a hold, so a bundle's head lists the states.
