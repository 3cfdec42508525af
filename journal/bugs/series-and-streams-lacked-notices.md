# Series and streams lacked notices

**Who found it.** An independent test of the clients.

**How it showed.** A matrix or `range --every` showed a quiet sensor's older record with no notice, though it was in doubt, followed by a late record, or from before a lost span. Followed events, HTTP's `watch` and bundles did not tell of values in doubt.

**Cause.** A series had the notices of a span, which cover only the records in it. The streams and the bundle had no check.

**Fix.** A series adds the notices of the picture at its start. A stream of events checks each step. `bundle.json` lists the sensors in doubt, and `verify` prints those and any that the store has found since.

**Tests.** `test_a_series_has_the_notices_of_the_records_before_it`, `test_streams_of_events_and_bundles_give_it_too`.

**Cost.** Two more requests for a series.
