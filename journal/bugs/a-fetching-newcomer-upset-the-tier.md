# A newcomer that was fetching upset the tier

**How it showed.** After one death no replica evicted anything until the newcomer had its history, and `status` blamed that node's mount. After a second death the next newcomer copied all the evicted history out of the tier.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** A replica ran no round of the tier while it fetched. So it made no claim, which eviction needs of every replica, and its base named no file as being in the tier.

**Fix.** It runs rounds that only make the claim. It offers the list of files that it left in the tier itself. And a source answers that a file has gone to the tier since, in place of reading it back.

**Not fixed.** It still evicts and uploads nothing of its own until it has every file.

**Cost.** None.

**Tests.** `test_fetching_newcomers.py`.
