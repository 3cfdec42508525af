# A drain ended while the tier had the only copy of recent history

**Found by** a review of the stated limits against the promises.

**How it showed.** With the tier down, a drain exited 0 and its newcomer had no block of the local retention.

**Cause.** A peer told the newcomer to skip every file that had a receipt.

**Fix.** It names only those that are past the local retention. The rest is copied before the newcomer counts.

**Other ways, wrong turns, and what is left.** Making the drain wait for the fetch from the tier would have left `replace` as it was, and would hang while the tier is down.

**Test.** `test_a_drain_waits_for_the_newcomers_local_retention`.

**Cost.** A replacement takes as long as copying the local retention and the rollups.
