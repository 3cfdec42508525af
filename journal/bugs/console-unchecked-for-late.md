# The console took an unchecked answer for a whole one

**How it showed.** When `serve` could not look for late records, it said `unknown`, and the console showed no notice.

**Who found it.** A tester, by reading.

**Cause.** The header was read as a number.

**Fix.** Each panel then says that it was not checked for late records.

**Test.** `test_an_answer_that_was_not_checked_for_late_records_says_so`. It changes the header in the browser; no fault was found that fails only that read.

**Cost.** None.
