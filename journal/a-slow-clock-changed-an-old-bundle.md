# An amendment from a slow clock changed an old bundle

**How it showed.** A bundle with late records failed `verify`, for good, once a COMTRADE file of its span had been added from a machine whose clock was two minutes slow.

**Who found it.** A tester.

**Cause.** A file's trigger shows in exports from the revision at which it was added, and that was read from the importer's clock.

**Fix.** That time is kept after the frontier, and so after every revision that is final, and no further past it than the longest `lateness` and `max_skew`.

**Test.** `test_a_file_from_a_machine_with_a_slow_clock_changes_no_bundle`.

**Cost.** One more read.
