# A backlog of rewriting asked a side stream for one block at a time

**Symptom.** `sim --lost-site --seed 77` waited in vain for a newcomer's whole history. The rollups that it lacked had to be made again by a third replica, which made none for ten seconds.

**Cause.** That replica was three seconds behind with its rewriting, which goes before rollups. The base stays beneath the side streams' seals, and the replica asked them to seal only to the end of its next block. So each block waited for a round trip and two ticks, and with the simulator's small blocks that hardly gained on the log.

**Fix.** A replica with a block overdue asks for its frontier. `LateView.ABacklogAsksASideStreamOnceForAllItsBlocks` tests it.

**What that uncovered.** Two tests of `SeveralCounts` then gave `unknown` for a key that had not expired. They had passed only because their rewriting lagged. A step of expiry looked for a count's last key in at most 16 blocks, and now had 20. A busy group's usual step has 70, so the limit is now 128. One of the tests also asked about a record 700 ms after writing it, under a retention of 600, so it now asks that sooner.
