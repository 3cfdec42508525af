# An outage of the tier shortened the seven days

**Found by** an independent test of the operator's tools.

**How it showed.** The tier was down for three days, and the directory's writer changed and changed back. A later mistake could be undone for only four days.

**Cause.** The count is saved only with a cut. The new writer began the grace by the saved count, which lacked the outage. The former writer still had the outage in its own, and the count leapt.

**Fix.** A writer that finds another's change goes on from the saved count.

**Test.** `DeletionTest.AnOutageThatAFormerWriterCountedIsNotTakenOffALaterGrace`.

**Cost.** A change of writer can lengthen a grace by the time since the last cut.
