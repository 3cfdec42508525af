# A revision differed once restored

**How it showed.** The manual allowed a revision after a backup's start to differ in the restored cluster, although the
backup named a later instant.

**Cause.** The cut went by the frontier, which side streams do not hold, so a batch that was logged before the cut could be
left out. And a restore removes the records past the cut from their batches. That lowered those batches' logging stamps, so
their rejections entered revisions that had been final without them.

**Fix.** The backup awaits the revision of its instant, as a reader does, and cuts beneath every stream's seal. A restore
leaves out the rejections of a batch that is sealed by the cut, but was logged after it.

**Test.** `test_the_revision_of_a_backups_instant_is_the_same_once_restored`.

**Cost.** An idle side stream sends one batch for each backup.
