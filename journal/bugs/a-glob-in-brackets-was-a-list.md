# A glob in brackets was a list

**How it showed.** `sensors '[12]' --retire` retired the sensor `12`, where a read matches `1` and `2`.

**Who found it.** A tester.

**Cause.** CLI11 reads `[a,b]` as a list wherever an option takes further arguments, as one by position does.

**Fix.** Globs and files by position are taken as typed.

**Test.** `test_a_glob_in_brackets_is_one_glob`.

**Cost.** None.
