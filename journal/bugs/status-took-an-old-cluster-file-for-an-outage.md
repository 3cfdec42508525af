# `status` took an old cluster file for an outage

**Who found it.** An independent test of the operator's commands.

**How it showed.** Two replicas had moved to nodes that the operator's cluster file lacked. `status` said that the group had stopped, and advised `recover --trust-disks`.

**Cause.** A node that could not be asked counted as silent.

**Fix.** If a verified peer hears such nodes, `status` says that the file lacks them, and `recover` refuses.

**Test.** `test_status_tells_an_old_cluster_file_from_an_outage`.

**Cost.** None.
