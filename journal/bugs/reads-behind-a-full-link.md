# Reads behind a full link

**How it showed.** Through collectors, with the reader's link slow for 12 s, reads with a wait of 1 s took up to 11 s, and the reader was behind for 16 s more.

**Cause.** While a share's answers came late, its reads dropped their deadline, so as not to fetch everything twice. Nothing limited new requests, which queued behind stale ones.

**Fix.** A read gets at most 0.25 s past its deadline. If answers to earlier reads are still coming then, it is `overloaded`, and nothing is fetched twice. So are new
reads, at once, until the collector's queue has drained or has been silent for 0.25 s. So the queue is never much longer than one wait's reads.

**Test.** `NoReadOutstaysItsWaitBehindAFullLink`. The older tests of a full link, which forbid second copies, are unchanged.

**Cost.** Reads that would have been answered many seconds late are refused. While the link is too thin, spells of answers and of refusals take turns.

**What failed.** We first sent new reads to the replicas meanwhile, whose window serves the newest first. In the test that fed the very queue which was to drain, and the reader never recovered.
That version also used a refused read after freeing it, which crashed readers and the simulator; the same test shows that.

**Not taken.** Holding reads back by the age of the oldest share: a reader cannot tell a queue from a dataset's `lateness`, so a long lateness would have delayed sound reads.
