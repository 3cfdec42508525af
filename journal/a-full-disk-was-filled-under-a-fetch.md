# A full disk was filled under a fetch (open)

**How it showed.** On a loaded machine, `test_a_retention_frees_two_disks_that_cannot_take_what_the_third_holds[third-stays-up]` failed once. One replica had failed with "No space left on device", so no term could bring the retention. Nothing was lost.

**Who found it.** The project's tests.

**Cause, by the logs and by reading.** A replica fetches for a term until 4 MB are left, by its last measure of the disk. The test's other program filled the disk just then, and took the ballast as it was given up. The fetched batches were already queued for the log.

**Not tried.** Reserving a batch's bytes on disk before it is accepted would end this. It changes the path of every write, and was found too late in the round to test.

**Test.** That one, when the race is lost. No test forces it.
