# A repair gave up what no peer had

**How it showed.** A retention was lengthened when both peers had deleted a little more than the third replica. That one later lost a block, which no peer had cut in the same place. It took a peer's whole base, and instants that
had been answered were `expired` everywhere.

Once two bases have differed, no later block is cut alike. So that copy was of the whole history, beside the replica's own. On a disk that was two thirds full it ran out of room, left its files there, and the replica stayed full.

**Who found it.** A reading of the code; a tester found the full disk.

**Cause.** The only repairs were the same file or a whole base.

**Fix.** The replica copies just the peer's blocks over that span, writes its own block again from their records, checks the digest at its end, and writes the indexes above it again. The rest of its base stays.
Where a whole base is still needed, its copy stops at 128 MB free, and deletes what it has brought.

**What failed.** The first version learned of damaged siblings one at a time, as an index failed to be written, and was too slow for a tree that was damaged all over. It now checks them first.
A tester then found that a block with two holds still took a whole base, as the peer lacks the gap between them. It now becomes one block for each (`Retention.ARepairOfABlockWithTwoHoldsKeepsWhatNoPeerHas`).

**Not taken.** Refusing a shorter base: a block would stay at two copies for good, to keep a span that most replicas had rightly deleted. Joining two bases: their late logs and expired keys would have to be merged.

**Left at first.** A peer's base was still taken for a file of the late log, an index whose list of children is gone, a block with rejected records, or one that no peer keeps. What only this replica had then went. It had outlived the retention of its day. That ended when [every repair became a merge](a-repair-merges.md).

**Tests.** `Retention.ARepairKeepsWhatNoPeerHas`, `Damage.InFilesThatNoPeerHasIsMendedFromItsRecords`, `Damage.ThatOnlyAPeersWholeBaseCouldRepairFillsNoDisk`, `Retention.ARepairOfAnIndexKeepsWhatNoPeerHas`.

**Cost.** One block is held decoded in memory. Far less is copied than before.
