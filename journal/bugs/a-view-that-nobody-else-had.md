# A view that nobody else had

**Symptom.** `test_a_replica_that_is_cut_off_does_not_count_and_is_replaced` failed about 3 runs in 100. `status` showed view 12,000, with the members 4 and 5, though 5 heard neither peer. The directory never replaced 5.

We first took that for 200 views a second between 3 and 4. There were two bugs, and the group was in fact still by then.

**A duel.** The test first cuts only the link from 3 to 5. An idle group has no writer to pass rows on, so each takes the other for a straggler, and 4 follows both. Each swapped itself in as soon as it heard of the other's view. The simulator shows 9,756 views in 2.5 s. A penalty should have ended that, but evictions that were under two patiences apart counted as one stall.

Now only a member changes the view, and an eviction always counts unless this replica has itself counted that stall. That left a few views every 300 ms, as the penalty wore off, and the story failed in 13 of 73 seeds. So a learner is also kept out while the Hellos show that it and a member do not hear each other.

**A status of a view that was never in force.** A replica that is being cut off may adopt a last view that nobody else hears of. If that sorts highest, the directory took it for the group's, and it replaces no member. A replica now reports the last view that it has seen in force.

**Tests.** The stories `one-cut-link-starts-no-duel` and `view-of-a-cut-off-replica-is-not-shown`.
