# A shorter retention overlooked the late log

**How it showed.** A reading of the code, and then a tester: `dataset set --retention 5s` exited 0 with no `--yes`, and 501 late and amended records were deleted.

**Cause.** The question counted by a digest, which has only saved records.

**Fix.** It counts the late log too. A `future` entry expires by when it was logged, which no read shows, so any such entry brings the question, with no number. So does a log of over a million entries, which would take long to read.

**Test.** `test_the_late_log_is_not_deleted_unasked`.

**Cost.** In those two cases it may ask when nothing would go. The count waits for the newest revision.
