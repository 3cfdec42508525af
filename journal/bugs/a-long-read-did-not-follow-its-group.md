# A long read did not follow its group

**How it showed.** A range with a slow consumer failed as `unavailable` once its group's first three nodes had been drained and stopped. So did `summary` and `events`.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** Only a read's first page fetched the catalogue again. Later pages kept the first one's roster, and took any error as final.

**Fix.** Every further page goes through `Gatherer::ask_further`. That uses the newest roster, and asks again if a fetch of the catalogue shows another.

**Cost.** A page that no replica answers fails one fetch of the catalogue later.

**Test.** `AScan.FollowsItsGroupToOtherNodes`.
