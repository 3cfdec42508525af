# After a site's loss, `verify` failed until the site was drained

**Who found it.** An independent test of the documented recovery.

**How it showed.** After `recover --trust-disks`, the next documented step exited 5. The groups that had only one copy in the lost site needed no recovery, and still listed that copy.

**Cause.** The directory replaces a dead replica only with a spare, and the stand-ins had taken those. So such groups also stayed at two copies.

**Fix.** After a forced recovery, `recover` begins to replace every replica in a site of which no node runs, on any node that has room.

**What failed.** Printing the verdict on standard output broke the rule that a refused read prints nothing. Exiting 0 would say that three replicas agree when two were asked.

**Cost.** Those histories are copied, and copied back if the site returns. Until a copy ends, `verify` exits 5 and gives its verdict in its error.

**Tests.** `test_verify_succeeds_after_the_recovery_from_a_lost_site`.
