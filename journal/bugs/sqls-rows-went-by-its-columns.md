# SQL's rows went by its columns

**Who found it.** An independent test of the clients.

**How it showed.** With `derive` and `channels`, selecting the derived column added sensors.

**Cause.** The read is narrowed to the columns that are used, and a derived name selects every sensor that it fits.

**Fix.** A narrower read is used only if it has the same sensors.

**Tests.** `test_a_derived_column_adds_no_rows`.

**Cost.** Such a query reads all its channels.
