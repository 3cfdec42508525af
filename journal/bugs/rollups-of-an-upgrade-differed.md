# Rollups that were made during an upgrade differed for ever

**Found by** an independent test of values.

**How it showed.** One replica's summary had no good value where the others had 8,000.

**Cause.** A rollup of 0.7.0 leaves out partly bad records, and nothing told it from a later one.

**Fix.** The base notes from when its rollups are whole. A replica with older ones asks its peers each second. If a peer's are whole from earlier, it refuses that span and takes the peer's rollups.

**Other ways, wrong turns, and what is left.** Refusing every old rollup with a bad record would have made stored history unreadable. So where all three are of 0.7.0 they agree on that release's answer. An upgraded replica gives its old answer until a peer has replied.

**Why those cannot be mended.** A rollup outlives its records, and the values that it left out went with them. Records stay only under a hold, and a summary within a hold already reads those. Making that part of the rollups again would change an answer that 0.7.0 has given. That answer is true as it stands, since its `bad` counts what it left out.

**The notice.** A summary that uses such a rollup, with bad records of a sensor that has quality words, now says so. HTTP needs that before the answer, so it takes a second summary of one window. The first version asked for the catalogue of an expired instant, which always fails; a run against nodes that were built to mark their rollups as old showed that.

**Tests.** `Rollup.OfAnEarlierReleaseGivesWayToAPeers`, `OldRollups.*`.

**Cost.** Two small messages a second for each peer, while a replica has rollups of 0.7.0.
