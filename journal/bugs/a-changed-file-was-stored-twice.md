# A changed file was stored twice

**How it showed.** A logger's file that had dropped its oldest rows was imported again. The import exited 0, noted an overlap, and
doubled the shared rows. So did a file whose first row had changed.

**Cause.** A changed file was known only by its first row, and an overlap with rows of the same origin was excused, as was any
overlap by a file that held one earlier piece whole.

**Fix.** Rows that an earlier file of the same run has are left out. An overlap with a piece that neither the file nor the run holds
exits 8, unless the two only touch and share no row, which the hashes of a piece's first and last rows show.

**Tests.** `test_a_file_that_changed_is_not_stored_twice`, `test_a_log_that_lost_rows_is_refused_however_it_is_given`,
`test_rows_that_files_share_are_stored_once`.

**Cost.** Files or tables that overlap must come in one run. `ImportedRows` has a trailing field.
A rotated log that begins at the very time at which the last one ended must be given another name.

**Wrong guess.** That a file keeps its name. A second download, `log (1).csv`, still doubled rows under `--sensor`. Across runs the shared rows
cannot simply be left out: an open archive cannot be read, and the catalogue has no hash for each row.
