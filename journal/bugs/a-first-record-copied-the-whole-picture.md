# A first record copied the whole picture

**How it showed.** In an independent test of the limits, each new sensor's first record of 8 bytes stalled a group whose picture had 128 MB, and filling such a group took time that grew with its square.

**Cause.** The newest checkpoint is one table, sorted by sensor. A new row moves the others, so the live thread built it again. It also copied it whenever a job was reading it, and at each new base.

**Fix.** Past 1 MiB, the table changes only in place. First records, and those with new channels, go to a second small table, and reads take the later of the two. A job joins them once the small one passes 1 MiB, or if a job shares the large one. The copying and decoding for a new base moved into the job that saves it. A checkpoint's spacing now goes by the picture as it is, and not only by the last one written, which after a restart was none.

A first record now takes 11 ms in that test, and a second 12 ms.

**Considered.** Inserting in place still moves every later row. Pages that are copied on write would bound all of this, but every user of the table would have to know of them.

**Cost.** A read of a large picture merges the two tables. Small pictures take the former path.

**Tests.** `LargeEdge.TakesFirstRecordsAndNewChannelsWithNoCopyOfItself`, `LargeEdges.GiveTheSameAnswersAsSmallOnes`.
