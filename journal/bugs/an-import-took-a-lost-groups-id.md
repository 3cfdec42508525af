# An import took a lost group's id

**How it showed.** A tester put the directory back from a copy that lacked a group, and imported a file while that group was down. The live dataset could never be read again.
A backup of such a cluster exited 0 and could not be restored, or hung if it was an archive's finish that had been lost.

**Cause.** A new dataset does not wait for groups that are down, since it is the way out when one is gone. We had thought that its life kept it apart, and it does on the nodes. But the catalogue has one group for each id, so the lost one could not come back.
The backup never compared its copies with the catalogue.

**Fix.** A new group's id is above all that any anchor lists, and 1,000 higher while an anchor has not answered. The backup exits 8, and names the remedy, if a copy shows a group, a sensor or a finish that a later catalogue lacks.

**Tests.** `test_a_new_dataset_does_not_take_a_lost_groups_id`, `test_no_backup_is_made_of_a_catalogue_that_has_lost_changes`.

**Cost.** Ids may have gaps, and such a cluster has no new backup until it is mended.
