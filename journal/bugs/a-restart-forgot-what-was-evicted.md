# A restart forgot what was evicted

**Found by** an independent test of the tier.

**How it showed.** While the tier was down, a new replica could not join peers that had been restarted.

**Cause.** Only the manifest told a replica that an absent file had been evicted and not lost.

**Fix.** Before it evicts, a replica notes on its disk how far its files have receipts. It goes by that until it has read a manifest.

**Test.** `test_a_newcomer_joins_peers_that_started_while_the_tier_was_down`.

**Cost.** One small synced write in each round that may evict more.
