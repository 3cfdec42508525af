# One sensor's return from NaN made a trigger skip a span

**Found by** an independent test of triggers.

**How it showed.** A relay had reported NaN for longer than the retention. A fault showed on it and on a meter, and neither fired.

**Cause.** `events` fails as `expired` at a good value whose predecessor is gone. The watcher took any `expired` to mean that the span was gone, and jumped ahead.

**Fix.** For a trigger such a value counts as the very first, and fires if it meets the condition. If only the cycle before a span is gone, the span is read without that.

**Tests.** `test_a_value_after_nothing_but_nan_fires_and_hides_no_other`.

**Cost.** A condition that held before a long run of NaN, and still holds after it, may fire again.
