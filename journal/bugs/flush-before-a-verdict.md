# `flush` returned before a verdict

**How it showed.** About a quarter of Python's flushes raised nothing for a `future` record, whose verdict came later.

**Cause.** A record that seems early is set aside for one turn, and was then given a new arrival. `flush` waits only for what
arrived before it.

**Fix.** The record keeps its first arrival into the backlog and the live lane.

**Tests.** `Flush.WaitsForAnEarlyRecordWithNoStream`, `test_flush_waits_for_the_verdict_of_a_record_from_the_future`.

**Cost.** None.
