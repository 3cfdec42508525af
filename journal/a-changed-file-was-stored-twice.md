# A changed file was stored twice

**How it showed.** A logger's file that had dropped its oldest rows was imported again. The import exited 0, noted an overlap, and
doubled the shared rows. So did a file whose first row had changed.

**Cause.** A changed file was known only by its first row, and an overlap with rows of the same origin was excused, as was any
overlap by a file that held one earlier piece whole.

**Fix.** New rows may overlap only the pieces that the file holds whole. An overlap with any other piece that an earlier run took
from a file of that name, in any folder and whatever `--sensor` says, exits 8.

**Tests.** `test_a_file_that_changed_is_not_stored_twice`, `test_a_log_that_lost_rows_is_refused_however_it_is_given`.

**Cost.** A rotated log that begins at the very time at which the last one ended must be given another name.

**Considered.** Leaving out only the shared rows. An open archive cannot be read, and the catalogue has no hash for each row.
