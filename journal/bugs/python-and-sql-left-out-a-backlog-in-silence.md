# Python and SQL left out a backlog in silence

**How it showed.** After a gateway paused for 5 s, `range(...).to_pandas()` and SQL gave 600 of 2,100 records with no word. Python had attributes that one had to know of, and SQL had nothing.

**Cause.** Each front end chose its own notices.

**Fix.** `frontend/notices.cpp` gathers them for the commands, Python and SQL. Python gives each as a `DataWarning`. SQL prints them on standard error, and gains `freezeframe_notices`, `freezeframe_gaps` and `freezeframe_late`.

**Not taken.** A column in SQL would change every `select *`, and has no row for a record that is missing. Failing the query would refuse most spans of a real fleet. DuckDB's stable C interface has no warnings.

**Tests.** `test_notices.py`.

**Cost.** A few requests after each read. `warn=False` and `warn := false` spare them.
