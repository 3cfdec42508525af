# One full replica never applied a retention

**How it showed.** One disk filled, and the operator set a retention that fitted. That replica stayed full of expired files, and its copy took the disk down to 2 MB.

**Cause.** It could not hold the new term's cuts, so it never had the settings. It copied a peer's base again and again, which kept the compactor from running, and the copy ignored the reserve.

**Fix.** Settings count from their commit. A copy leaves half the reserve, takes the peer's ages, and gives way to the compactor when it finds no room.
A replica that has restarted and knows no frontier can still let go of what is beneath its base.

**Test.** `test_one_full_replica_is_freed_by_a_retention`.

**Cost.** A copy that finds no room rests for two seconds.

**Wrong guess.** The replica's own count is not enough. After a long absence it would free room only as fast as its peers fill it.
