# Two imports stored rows twice

**How it showed.** Two imports of a growing file overlapped in time. Both exited 0, and the archive had the shared rows twice.

**Who found it.** A tester.

**Cause.** An import chooses its keys by the imports that the catalogue showed before it parsed its files. The directory took its note whatever had been noted since.

**Fix.** The note says how many imports of each sensor its sender knows, and is refused if there are more. Checking afterwards in the client would have left a note that blocks the archive.

**Test.** `test_an_import_that_another_has_overtaken_stores_no_row_twice`.

**Cost.** The overtaken import exits 8, and must be run again. The note has a trailing field, which a directory of an earlier release skips.
