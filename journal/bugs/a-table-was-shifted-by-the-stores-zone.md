# `import_table` shifted UTC times by the store's zone

**How it showed.** On a store connected with `tz="Europe/Oslo"`, a column `Time (UTC)` was stored two hours early, with no warning. So was the store's own table, as SQL gives it.

**Who found it.** An independent test of the clients.

**Cause.** With no `tz=`, the import took the store's zone. Its docstring said so, and the manual said UTC and a warning.

**Fix.** Where the two differ, a table with no zone is refused, and the error names both choices.

**Not taken.** Following either document. Each would silently or quietly move the times of those who had followed the other.

**Test.** `test_guesses.py::test_a_stores_zone_is_not_guessed_to_be_a_tables`.

**Cost.** Such a program must give `tz=`. The changelog says so.
