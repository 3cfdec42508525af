# A prefix stored a table's rows again

**Who found it.** An independent test of the fix for [names that change hands](an-amendment-went-to-a-names-later-holder.md).

**How it showed.** After a rename, `--amend` refused a table of several sensors, and advised `--sensor`. With `--sensor bay-old`, every row was stored again, in `bay-old/bay` and `bay-old/other`.

**Cause.** In a table that names its sensors, `--sensor` is a prefix. The refusal did not know that, and the flag also turned its check off.

**Fix.** A recording says whether the flag can only be a prefix. An amendment then makes no new sensor `PREFIX/NAME` if the dataset has, or has had, a sensor `PREFIX` or `NAME`. The check of names that were given up applies under a prefix too, and its advice is to put the present name in the table.

**Not taken.** Refusing only if the rows are found in the other sensor. Rows that fill a gap are found nowhere, and would still have gone to the wrong sensor for ever.

**Tests.** `test_a_prefix_stores_no_row_of_a_renamed_sensor_again`, `test_a_prefix_does_not_settle_a_name_that_was_given_up`.

**Cost.** Whoever does mean such a new sensor must add it first.
