# A long rollup step kept the log from being rewritten

**Who found it.** A review of the rollups. It was a known issue.

**How it showed.** With a step of minutes or more, a busy group's disks grew in bursts, and pictures stopped if they filled.

**Cause.** One job added up the whole leaf, which is then one step long, and the compactor runs one job at a time.

**Fix.** Such a leaf has one row for each sensor. A job adds eight blocks to those rows, and the compactor keeps them for the next. The log's turn comes between. The file is the same as before.

**Cost.** About 200 bytes of memory a channel while a leaf is made, and twice that in a job. A restart begins the leaf again, as it did.

**Tests.** `Rollup.OfALeafOfManyBlocksIsMadeInShortSteps` and `Rollup.OfALeafOfManyBlocksHasEachRecordOnce`.

**Not taken.** A leaf for each few blocks would make the rollups of a long step many times larger, for good.

**A slip.** The file's span was at first set after its bands, which are encoded from it. The existing tests caught that.
