# A span that a restore lost stopped amendments

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a restore from a tier, `import --amend` exited 4 for a spool or a file of the outage. It also did for an earlier file of a sensor that had been quiet until the cut.

**Cause.** The search for rows that the dataset already has read through the lost span, and every such read is `lost`.

**Fix.** The search reads around a lost span. Within it, it reads the late log, so that a second run adds nothing.

**Test.** `test_a_span_that_a_restore_lost_stops_no_amendment`.

**Cost.** None. Only `late` shows the rows within the span.
