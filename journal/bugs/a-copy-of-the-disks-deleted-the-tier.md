# A copy of a cluster's disks deleted the original's tier

**Found by** a review of the stated limits against the promises.

**How it showed.** A copy that ran with a shorter retention deleted objects that the original had evicted. Its snapshots went into the original's cuts, and its `dataset drop` stopped them.

**Cause.** Both had one life and the same nodes, so each overwrote the other's claims.

**Fix.** O9. The tier notes each replica's address, folder and run. Only such a keeper changes anything. A new or moved node becomes one when a keeper tells it its run over the network, and the tier confirms that run. A run that starts in the same place waits 4 s, in which a living predecessor takes the place back. Any other node pins what it may lack, so the original spares the copy too.

**Other ways, wrong turns, and what is left.** Putting the place in the manifest's claim would lose it whenever 0.7.0 wrote a manifest. A place alone would admit a spare of the copy, and would refuse a single node that had moved. A peer's bare word was the next idea, but a copy's node on an empty mount point is a keeper of that, and would have let its peers into the real tier. A cluster that has moved as a whole is exactly like a copy whose original is off, so an operator must decide. For the same reason nothing can tell a clone with the same addresses and paths from a restart while the original is down. The rule is in no model. The simulator runs it through restarts and replacements, but makes no copies.

**Test.** `test_tier_copies.py`, `TenureTest.*` and `DeletionTest.ACopyOfTheDirectoryNeitherCutsNorPurges`.

**Cost.** One more read of the tier in each round. After a whole group restarts, its uploads wait about 6 s. After a whole group moves, they wait for an operator.

**Broken by this fix, and mended.** The directory's writer first took its sponsors from the dataset's groups. A dropped dataset has none, so after a change of writer the tier never heard of the drop. It now goes by the run of every node that it hears (`test_tier_after_mistakes.py`).

**Found by a later try.** Any run could sign for a group with no keepers. So a copy took the tier if it was upgraded from 0.7.0 first, and took any group that it added. It now also goes by the host in its claim, and by the addresses of the dataset's other keepers. A copy on the original's own hosts still passes both.

**Found by the simulator.** A group's only keeper was replaced before it had sponsored its peers, and no cut was made again. A keeper that has left the roster no longer counts.

**Then replaced.** The rules of hosts and addresses stopped plain moves. See [keepers stopped the backups](keepers-stopped-the-backups.md).

**Since replaced** by [branches](../branches-of-a-tier.md), which also mend what is left above.
