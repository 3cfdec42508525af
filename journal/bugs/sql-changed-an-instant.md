# SQL changed an instant

**Who found it.** An independent test of the Python package.

**How it showed.** `store.sql` at a trip's own stamp showed the relay untripped. It also read text in UTC, though `connect` had a zone.

**Cause.** DuckDB binds a `pandas.Timestamp` in microseconds. The store gave the extension only its cluster.

**Fix.** Such a parameter goes as text, which DuckDB also compares exactly with a column. The store's `tz`, `with_late` and `warn` become the extension's defaults.

**Test.** `test_an_instant_means_what_it_does_to_the_store`.

**Cost.** A query that does arithmetic on such a parameter needs a cast.
