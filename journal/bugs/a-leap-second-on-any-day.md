# A leap second on any day

**How it showed.** `write` stamped a record of 10:00:20 that was flagged `leap_second` at 10:00:00.

**Who found it.** A tester.

**Cause.** The flag rounded any time to its minute.

**Fix.** Away from a month's end such a line is `invalid`.

**Test.** `test_a_leap_second_on_an_ordinary_day_is_invalid`.

**Cost.** None.
