# One full replica made term after term fail

**How it showed.** The simulator's sweep, with faults on one node only: five terms in a row never committed, though two replicas were sound.

**Cause.** A proposer builds its config from the first majority that reports, and the term waits until those hold its cuts. A full replica still has room to vote, and
with nothing else to write it is the quickest. But it could not fetch what it had missed.

**Fix.** If a first member would be full and behind, the proposer waits for the report of another that is up, verified and not full.

**Test.** The story `full-replica-is-no-first-member`.

**Cost.** If that other has just stopped too, the term waits up to 350 ms until it counts as down.

**Found afterwards,** by the same sweep. A replica that is far behind, and may have a whole base to copy, did the same. The proposer now waits in the same way if
that one's frontier is 100 ms short of the bound (`far-behind-replica-is-no-first-member`).

**Considered.** Always waiting for the third report would let one paused replica delay every term.
