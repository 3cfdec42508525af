# A restored cluster's lost directory was made again

**How it showed.** Without `cluster.created`, `local up` made a new directory although other nodes still had the restored
groups.

**Cause.** It asked each node only about the group that a new cluster would put there. A restored cluster's groups have other
ids.

**Fix.** A node says whether it has had any group at all.

**Test.** `test_the_data_of_other_nodes_keeps_a_lost_directory_from_being_made_again`.

**Cost.** One more field in a status.
