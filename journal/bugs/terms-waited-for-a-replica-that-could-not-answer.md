# Terms waited for a replica that could not answer

**Who found it.** An independent test of the core.

**How it showed.** Beside a replica that was deaf, or whose disk hung, a group stayed stopped when its third replica returned. And a replica that heard only one peer and reached only the other stopped its group for seconds at a time.

**Cause.** A Hello that arrived was taken to show a peer that would answer. A proposer waited without end for a better first member. The replica with bad links thought that it had a quorum, and each of its terms doubled the others' timeout.

**Fix.** A peer that has left two proposals unanswered is not awaited until it reports again. A replica proposes only if a quorum hears it too.
A plain time limit would not do: after it, a full replica would be chosen in every term, though the better one is only slow.

**Cost.** None.

**Tests.** The stories `a-term-does-not-await-a-deaf-replica` and `a-replica-that-is-not-heard-proposes-nothing`.
