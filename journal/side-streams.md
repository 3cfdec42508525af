# Side streams, and the late frontier

**The problem.** A late record went into its gateway's one stream, so whatever was slow about it held the seal. With one late record
in ten arriving twice, a picture took 200 ms in place of 25. And only a sensor's claimant could log at all, so a standby had to take
over in order to keep a record, and a file could not be added to a live dataset.

A side stream is an ordinary stream that claims nothing and holds no frontier. Terms, fetching and copying needed no change. The
hard part was the view with late records: a revision must give the same bytes for ever, so some frontier has to say that no
entry will still be logged before it. And an idle side stream, of which there is one for each gateway and group, must cost nothing.

These options were argued, not built.

| How a revision becomes final | Against it |
|---|---|
| Each side stream seals every 100 ms | A sync for each, for ever, for a read that is rare. A fresh revision waits for the beat. |
| A revision is the cuts of a term | A read would wedge the group. |
| The gateway's own stream vouches for its side stream | A standby and an import have no other stream. |
| Replicas promise in their rows to take no older entry | A refused batch cannot be stamped again, so the stream would have to close. The promise needs a sync. |
| **A side stream seals when a replica says that someone waits** | A round trip and a sync for the first read of a new revision, and a poll four times in each grace. |

The late frontier is also at most the frontier. That makes a new side stream's floor the bound, with nothing new in a config, and
gives the rejections in ordinary streams a logging stamp for free. Its price is that the newest revision takes `lateness` to be
final, so a read that chooses its revision adds that to its wait.

**The base waits for the late frontier.** The other way was a late log with a base of its own. Then replicas would cut different
files, and could not mend each other's by name, and a copy would have two bases to keep in step. Instead the compactor awaits a
revision as a reader does. An idle side stream sends one empty batch for each block.

**A dead side stream is closed lazily.** Every term stops the group for two syncs. So one that is silent is closed by whatever term
comes next, which is usually the one that closes its gateway's other stream. It causes a term only when it is awaited.

**The last release would count a side stream in D6**, and would drop the new fields from any config that it proposed. So a group has
side streams only from a term whose every replica knows of them, and from then on ignores the Hello and the Wedge of one that does not.
Tried with real processes: each step of a rolling upgrade answers final reads, and an old spare stays out of a replacement until it is
upgraded. There is no way back after the last node.

`model/side.pml` checks the rules. Five planted bugs each change a revision's answer or log beneath it. A sixth, a bound that counts
side streams, was taken out: the search did not finish, and by argument it harms the final view and no revision.
