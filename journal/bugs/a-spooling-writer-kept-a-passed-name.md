# A spooling writer saved a name's records under its former sensor

**Found by** an independent test of the spools.

**How it showed.** Two sensors swapped names while `write --spool` could not reach the directory. Its records went to the wrong sensor, with no mark.

**Cause.** Only a script watched names, since a script may refuse the records that wait, and a spooling writer has promised to keep them.

**Fix.** Once a group has shown the change for 250 ms with no word from the directory, new records by that name are refused. What was taken while the writer was out of touch is put in doubt. Each entry of the spool has its catalogue's version, so the next run can do the same. A writer with a slot and no spool follows a script's rule.

**Options.** Logging the waiting records as late would need them back from batches that are already cut, and would also take from the picture those that came before the change.

**Cost.** The span in doubt may include sound records.

**Tests.** `test_a_name_that_has_passed_is_refused_while_the_directory_is_away`, `test_what_was_spooled_by_a_name_that_had_passed_is_in_doubt`.
