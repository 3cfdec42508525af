# A longer retention exited 0, and the old one deleted

**How it showed.** The retention was raised while a group was down. The command exited 0. The group came back, and expired everything before the directory had told it.

**Cause.** Every finite retention was taken for a deletion, which succeeds once the directory has it. And the whole outage counted as age at once.

**Fix.** Only a shorter retention is such a deletion. Any other waits until most replicas of each group have it, and otherwise exits 5 and says that the old one may still delete.
An outage no longer ages anything, so the directory's word comes first all the same.

**Test.** `test_a_retention_that_was_lengthened_in_an_outage_is_obeyed`, which demands both.

**Cost.** History that was there before an outage is kept for that much longer.

**Wrong guess.** Making expiry wait for the directory would tie every group's disk to it. Not counting the outage gives the same order with no message.

**Found afterwards.** After such a failure, 30 days in the catalogue and an hour in the group, setting 7 days counted as shorter and exited 0. Only the groups know what they keep, so a shorter retention is now
sent only once a majority of each has shown at least that much. Otherwise nothing is changed (`test_a_shorter_retention_is_refused_while_a_group_may_keep_still_less`). A first try asked every time, and only verified replicas, which shut the way out of full disks after a restart. Now the groups are asked only if the dataset ever had less. Saving it and exiting 5 would have broken the promise that a deletion which fails has deleted nothing.
