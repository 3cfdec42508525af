# With rollups, history that nobody had stopped the retention and the backups

**Who found it.** An independent test of the operator's tools.

**How it showed.** A group's three replicas died in turn, each before the last newcomer had fetched the history. With rollups, nothing of the group expired again, and `backup` exited 5 for good.

**Cause.** Records expire only once they are rolled up. The rollups pass over a file once every peer has failed to mend it in a merge, but a peer that is still fetching gives no base, so no merge ever failed. And `backup` refused every replica that was still fetching. The missing rollups are kept far longer than the records, so that would not have ended with the retention either.

**Fix.** Once a replica has asked every source for all that it lacks, and has had nothing for 16 s, a peer that is fetching too counts as one that cannot help. The existing rule then passes over the missing files as they outlive the retention. They stay listed, so a node that returns still brings whatever has not expired.
If all three replicas are fetching, `backup` takes each file from any of them. It leaves out the rollups up to the newest that none has, and says so. An earlier backup's rollups stay in its folder.

**Not taken.** Writing the missing rollups off at the replicas. That would end the alarm too, but years of rollups would be lost to nodes that were only switched off.

**Cost.** Records that outlive the retention while all their holders are away get no rollup, even if one returns later. Their summaries are `expired`.

**Not fixed.** `backup` still exits 5 while records or a file of the late log are missing, and so for good with no retention. The group does not upload to its tier while any file is missing. `status` calls the files "damaged or missing".

**A wrong guess.** The first system test passed its check of expiry at once: its sensor had been moved, and the former group answered `expired`.

**Tests.** `RollupOfUnfetched.*`, `Yardstick.AReplicaThatIsFetchingIsASourceOnlyIfAllThreeAre` and `test_history_that_never_returns_stops_neither_rollups_nor_backups`.
