# A tier that was down kept a full disk's log

**Found by** a test of full disks, which failed about one run in ten.

**How it showed.** The tier was down, the disks were full, and the retention was shortened. One replica ran out of room altogether, failed, and stayed so.

**Cause.** A snapshot that waits for the tier keeps its log from being recycled, for up to 30 s. The compactor wrote blocks of a held span in the belief that each frees its log. None was freed, so the blocks took the last of the room, and the next write of the log failed.

**Fix.** A replica that is short of room keeps no snapshot waiting for a tier that is failing.

**A wrong guess.** We first blamed a change to when rollups are made. On a disk so full, that code takes the same steps as before.

**Test.** `test_a_retention_frees_them_beside_holds_rollups_triggers_and_a_tier`, with the tier down. It is a race, so that test shows it only now and then.

**Cost.** After such an outage, the first cut may come 10 s later.
