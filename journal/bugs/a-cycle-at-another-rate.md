# A cycle of samples at another rate

**Who found it.** An independent test of derived channels.

**How it showed.** In a COMTRADE record with two near rates, `rms` was 8% off and `phasor` 16%.

**Cause.** Each step could be a quarter of a period off, and nothing checked their sum.

**Fix.** A window whose length is over 0.5% off is NaN. The first version made a quarter of the values NaN for times that jitter by 100 µs, as an independent test showed, so the spread of the steps is allowed for.

**Tests.** `test_a_cycle_of_samples_at_another_rate_is_nan`.

**Cost.** Eight more bytes for each sample that is kept.
