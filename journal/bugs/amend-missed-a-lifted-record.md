# `--amend` missed a lifted record

**How it showed.** Five reports were lifted by half a second, to follow their cause. Their file was then added, and `--with-late` had each twice.

**Who found it.** A tester.

**Cause.** The search for a row's own record went only `max_skew` past the file's end, and as far as corrections had been seen to go.

**Fix.** It goes on, in growing steps, to the sensor's first later record that was not lifted, or else to what is stable.

**Test.** `test_a_row_whose_record_was_lifted_far_is_not_added`.

**Cost.** One more read for each sensor, or a few dozen for one that has been silent for years.
