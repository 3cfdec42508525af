# A firing that the directory had lost was not found again

**Who found it.** An independent test of the operator's tools.

**How it showed.** After the directory's folders were put back from a copy, a firing was gone, and no span was listed as missed.

**Cause.** A watcher starts from the later of the logged progress and its own file, which is outside that folder.

**Fix.** The file also has the last firing that was logged. If the log is behind that, the file is not used.

**Tests.** `test_a_firing_that_the_directory_has_lost_is_found_again`.

**Cost.** None.
