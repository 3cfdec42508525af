# A first record was cut with no notice in HTTP and Python

**Who found it.** A reading of the limits, and an independent test.

**How it showed.** A range from an archive's `first` to its `last` lacked a record.

**Cause.** Only the commands looked.

**Fix.** One function finds those sensors, for a sentence, a header and an attribute.

**Tests.** `test_a_record_that_is_cut_at_the_start_is_noticed`.

**Cost.** One more picture for each span over HTTP.
