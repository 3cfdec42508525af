# A copy took an index for whole

**How it showed.** A replica that changed, in mid-copy, from a part of a peer's history to all of it adopted a base that lacked files, and gave up its own. It then had to repair them from its peers.
No release had this: it came with [the copy of only what was missed](a-short-absence-copied-all-history.md).

**Who found it.** A tester of that fix, by reading. It was then shown in a unit test, and not on real processes.

**Cause.** An index counted as complete once it had all that the part needed, and stayed so for the whole.

**Fix.** An offer that follows a part starts again from the replica's own files.

**Test.** `MoreDamage.ThatNeedsAWholeBaseLeavesNoFileOfItOut`. Its first version passed without the fix: the copy must be slow enough for three offers, so it now loses messages.

**Cost.** Each such offer reads again the tables of contents of the files that were copied.
