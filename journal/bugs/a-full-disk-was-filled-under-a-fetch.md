# A full disk was filled under a fetch

**How it showed.** On a loaded machine, `test_a_retention_frees_two_disks_that_cannot_take_what_the_third_holds[third-stays-up]` failed twice in four runs. One replica had failed with "No space left on device", so no term could bring the retention. Nothing was lost.
0.5.0 has the same code, and passed four runs of four.

**Who found it.** The project's tests.

**Cause.** A replica fetches for a term until 4 MB are left, by its last measure of the disk. That could be a second and 8 MB old, and counted as written what was still queued. The test's other program filled the disk just then, and took the ballast as it was given up.

**Fix.** Within the reserve, one measure is good for 2 MB, each fetched batch starts another, and queued bytes count as still to be written.

**Test.** `Store.AFetchIntoTheReserveNoticesAnotherProgramThatFillsTheDisk`.

**Cost.** A full replica fetches no faster than its disk syncs and is measured.

**Limit.** A program that leaves less than about 2 MB in that moment still fails the replica, until it has room again.
