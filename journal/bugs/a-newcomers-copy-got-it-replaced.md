# A newcomer's copy got it replaced

**How it showed.** Behind a link of 32 Mbit/s, each spare in turn was taken to limp after 40 s of copying, and the next began from nothing.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** A chunk of 512 kB keeps such a link for 130 ms, and live batches waited behind it. The watch for limps made no exception for a copy.

**Fix.** `ChunkSize` keeps a chunk's time on the link near 1 ms, or a round trip if that is longer. A replica that is fetching may lag, but that never counts towards a limp.

**Not taken.** Shrinking the chunks whenever answers are slow, or the replica is evicted. A busy machine does both at any size, and the copy would crawl there. So small probes are mixed in, and only the difference counts.

**Cost.** Two round trips in ten carry only a probe, and a copy between sites takes about half of its link.

**Tests.** `AChunk.*` and `ASlowNewcomer.*`.
