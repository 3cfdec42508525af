# A hold kept a full disk full

**How it showed.** Another program took the last byte of each disk. The operator held the newest history and set a retention. Though 110 of 150 MB had expired, nothing was freed.

**Who found it.** A tester. A reading of the code found that dropping an older hold then freed nothing either.

**Cause.** One step both moved the horizon and rewrote the held log into a block, which did not fit the ballast's 8 MB. And the files of a dropped hold went only when no other step was due.

**Fix.** The horizon first moves up to the base, which writes no block. After a block has found no room, a dropped hold's files go before it is tried again.

**Not taken.** Smaller blocks on a full disk. They could use up the ballast before a segment of the log is freed, and then the catalogue could not change. So expired log behind a held part still waits for room for one block.

**Tests.** `NoRoomForABlock.*`. `ExpiredLogBehindAHeldPartIsFreed` is expected to fail.

**Cost.** One more save of the base when the horizon overtakes it.
