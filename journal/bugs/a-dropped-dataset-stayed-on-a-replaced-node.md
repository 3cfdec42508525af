# A dropped dataset stayed on a replaced node

**Who found it.** An independent test of the operator's tools.

**How it showed.** A node was replaced while it was dead, and the dataset was dropped. It came back when its old peers were off, kept the files for good, and stayed unhealthy.

**Cause.** The directory told only the group's last roster of the drop.

**Fix.** A node already asks about each replica that it should not have (I7). If that group was dropped, the directory now says so.

**Cost.** None.

**Tests.** `test_a_replaced_node_deletes_a_dataset_that_was_dropped`.
