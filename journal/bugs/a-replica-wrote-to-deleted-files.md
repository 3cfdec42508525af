# A replica went on writing to deleted files

**Who found it.** An independent test of the core.

**How it showed.** A running node's folder was deleted. It went on acknowledging, and `status` counted its copy.

**Cause.** An open file takes writes and syncs after it has lost its name.

**Fix.** A sync fails if the file has no name, so the replica opens its store again and copies what it lacks (S2).

**Cost.** A reading of the clock in each sync, and an `fstat` every 100 ms.

**Tests.** `test_a_replica_whose_files_are_deleted_copies_them_again`.
