# Some of the directory's errors were not shown

**Found by** a review of the background loops.

**How it showed.** `status` said that a spare takes a dead replica's place, while the reconciler kept finding that none could. It said nothing of a drain that stood still, or of a dropped dataset whose purge kept failing.

**Cause.** The reconciler threw its errors away, and the cutter hid every error of a dropped dataset.

**Fix.** `tier/setback.h` gives each error code its outcome, with no default, for the uploader, the evictor and the cutter. A dropped dataset hides only those that say that the tier is out of reach. The reconciler does no input or output, and its checks fail only as `unsafe`. So it has one outcome: it tries again at the next review, and `status` shows an error that has lasted a few seconds.

**Test.** `test_directorys_troubles.py`.

**Cost.** None.
