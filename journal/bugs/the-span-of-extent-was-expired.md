# The span of `extent` was expired

**Who found it.** A reading of the limits, and an independent test.

**How it showed.** Under a retention with a hold, a read of the printed span was refused.

**Cause.** One span ran from the held record to the last.

**Fix.** There is a span for each part that can be read.

**Tests.** `test_each_span_of_an_extent_can_be_read`.

**Cost.** With a hold past the retention, `extent` searches for the horizon each time. The start of the newest span can still expire before it is read.
