# `of()` looked ahead in a leap second

**Who found it.** An independent test of the clients.

**How it showed.** Two equal currents seemed to differ, which gave 100 false events.

**Cause.** References were followed to the end of each instant, and a whole leap second has one instant.

**Fix.** Within it, records are paired by their own times.

**Tests.** `test_of_pairs_the_records_of_a_leap_second`.

**Cost.** None.
