# A short absence copied all the history

**How it showed.** A replica whose disk was two thirds full was stopped for four seconds. It then copied the peer's whole history beside its own, ran out of room, and stayed full and out of its group.

**Who found it.** A tester.

**Cause.** Blocks are cut by counting from the base. Once two bases have differed, as when each expires the log by its own count, no later file has the same name. A copy went by names alone.

**Fix.** When a copy meets a file that lies beneath this replica's base, it keeps its own tree. It takes the peer's blocks above that, writes the one at the seam anew, checks the digest there, and indexes them itself.
A damaged file of the late log is repaired in the same way. That repair stops the compactor, so it must not need room for everything twice.

**What the test then showed.** A quiet peer did not raise its base to the asker's if its next whole block reached past the frontier. It now stops at the asker's base.

**Not taken.** Cuts that do not depend on the base. They would not help the history that is stored already, nor beside an earlier release.

**Not fixed.** All is still copied for a held span that comes back from a peer, and in a group that has no revisions yet.

**Tests.** `OtherCuts.*`. The simulator seldom gets there, so it was also swept with another block size on each replica.

**Cost.** Such a replica writes one block and the new indexes before it fetches.
