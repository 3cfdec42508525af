# Replicas differed for good after a forced recovery

**How it showed.** One node was dead, one wiped and one behind. After `recover --trust-disks` new records were saved. Then
the dead node returned. It became a member with other records, and the others' stable answer changed.

**Cause.** The recovered group gave out the same term counters and stream ids as the branch that it had left. Replicas
compare only counts, and a term is built on the highest config.

**Fix.** A forced term starts a branch (I4). Its counter leaps to the clock's milliseconds, so every comparison of terms, in
any client, prefers it, and a later recovery outranks an earlier. Stream ids leap too. The config lists the disks that
reported. Any other counts as empty, and is renamed, not erased, since it may have the only copy of what was lost. A writer
whose acked batches are gone opens a new stream.

**Test.** `test_identities.py`, the stories `abandoned-branch-is-set-aside` and `forced-recovery-keeps-what-was-copied`, and
`model/lives.pml`.

**Cost.** The replica that returns copies its whole group again, and needs room for that until its old folder is deleted.
`status` shows a term of thirteen digits.

**What failed.** A story's third seed never recovered. The survivor still remembered a commit of the branch that it was
leaving, and taught it to the wiped node, which was then set aside in each forced term. Such a commit is now forgotten and
not passed on, and an empty replica that was already copying counts as heard.
