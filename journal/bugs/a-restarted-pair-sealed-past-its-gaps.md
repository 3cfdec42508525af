# A pair that restarted in one outage sealed past its gaps

**Who found it.** An independent count of frames through restarts and outages.

**How it showed.** Each gateway of a pair was restarted in turn while the group was down. The first took the group, and the frames that only the second had heard, during the first one's restart, were `late`.

**Cause.** A gateway told the group only since when its present run had heard. Its spool and the gap after that counted for nothing.

**Fix.** One of a pair that has a former run's records says that it has heard since those. When it gets the stream, and the frontier is from before its own start, it writes only them, seals no further, and leaves the stream as a kill would.
The other does the same, and then the one that has heard for longer goes on. No message or rule of the group changes.

**Considered.** Handing the standby's records to the writer, as for causes. The writer would not know how long to hold its seal for them.

**What went wrong on the way.** The first version then waited its whole grace. But a stream that is over a second behind has its grace extended by 5 s, so an independent test waited 6.5 s for the first picture. It now waits 13/16 of the grace, which no extension covers.

**Cost.** After such an outage, pictures return up to two graces later.

**What is left.** A gateway takes one such turn. If it restarts twice before the other restarts once, it may seal past its first gap.

**Tests.** `PairThatIsRestartedInAnOutage.*`, `RestartedPair.*`.
