# A name with brackets had no rollups, and a hold lacked its firing

**Who found it.** An independent test of the operator's tools.

**How it showed.** `summary --sensors "bay[1]"` was `expired` where rollups had the answer. With `--before 0s`, no range of the hold had the record that fired.

**Cause.** To tell a name from a pattern the reader takes a picture, and passed on its error. A span leaves out its start.

**Fix.** If that picture is gone, the name stands. A hold starts at least 1 ns before its firing.

**Tests.** `test_rollups_answer_for_a_name_that_is_also_a_pattern`, `test_a_hold_with_nothing_before_has_the_record_that_fired`.

**Cost.** None.
