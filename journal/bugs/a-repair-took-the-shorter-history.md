# A repair took the shorter history

**How it showed.** A retention was lengthened when one replica had deleted more than the others. Another lost a file that no peer had, took that replica's whole base, and so gave up history that the third could have given it.

**Who found it.** A tester suspected it, and a unit test showed it.

**Cause.** A repair asked its peers in turn, and compared only their holds.

**Fix.** If an offered base lacks history that is here and within the retention, the repair first sees every peer's, and takes the one that lacks least, as a replacement does.

**What the test then showed.** The better peer never offered its base, which was beneath the asker's. A quiet peer raised its base only with less than a block of log, so with more than that, and less than the log's limit, a repair waited until writes came. A peer now rewrites its log up to the asker's base, by whole blocks where it can.

**Not taken.** Refusing every shorter base. The damage would stay for good, to keep a span that most replicas had rightly deleted. A block is now [written again](a-repair-gave-up-what-no-peer-had.md) instead.

**Tests.** `Retention.ARepairTakesTheBaseOfAPeerThatKeepsAsMuch`, and `Retention.ARepairTakesTheBaseThatLacksLeast`, which needs both fixes.

**Cost.** Such a repair takes a round of asking more, and waits for a peer that is down. Reads go to other replicas meanwhile.
