# A loss that no spool showed raised no alarm

**Who found it.** A reading of the limits against P11.

**How it showed.** A gateway that had never reached its cluster was killed with a spool that could not be written, or its spool was removed. The next run looked like a first one, and reported nothing.

**Cause.** Every trace of such a run was on the one disk that had failed it.

**Fix.** `RunTrace` leaves two small files in `/dev/shm`, as nodes do. One says that a spool is to be expected, and lasts until a stop that keeps nothing. The other has the run's start, and lasts until its marker is on disk.

**Cost.** Two files at each start.

**What is left.** If the machine also reboots, nothing at all is left of the run, and no rule can tell the next start from a first.

**Tests.** `test_gateway_accounts.py`. It also has the tests that two earlier fixes lacked: a failing spool counts as `lost`, and an early SIGHUP does not end the gateway. Both fail on 0.7.0.
