# An amendment missed records that were corrected far

**How it showed.** A tester ran a tracked PMU 2 s behind, and amended its dataset with rows at the times of saved records. 96 of 250 were added, and hid the PMU's values in `--with-late`.

**Cause.** Records were sought by stamp, within `max_skew` of the rows. A correction may be any distance.

**Fix.** The search is widened by the corrections that the sensor's latest record and those in the span show, until none is greater than was allowed for.

**Test.** `test_no_row_is_added_for_a_record_that_was_corrected_by_more_than_the_skew`.

**Cost.** One picture for each run, and sometimes a second read of the span.

**A bug of the fix.** A second tester ran a clock two minutes behind. The search then reached into the future, and the import failed as `unstable`. It now stops at the stable instant:
`test_a_clock_that_is_far_behind_does_not_make_an_amendment_wait`.
