# Branches of a tier

**The problem.** A clone of a cluster's disks, at the same addresses and paths, looks exactly like a restart. Release 0.8.0 guessed from places, birth times and lulls. A clone that ran while its original was down took the tier over: `restore` gave the clone's records, and a week later the clone's retention deleted the original's. A cluster that had really moved stopped uploading until an operator came.

**The rule.** Nobody need know which is the copy, if neither deletes what they share. A cluster in which no keeper lives begins a branch, and deletion waits for an operator (O9 in docs/tier.md, and `model/keeper.pml`).

| Option | Why not, or why |
|---|---|
| One line of manifests, which the newest run takes over, as after a forced recovery | A copy that is started beside its original would stop the original's backups. Letting the living keeper object only moves the fault: an original that restarts beside a copy is then the one that is stopped. |
| One manifest, with a branch on each claim and snapshot | `closed_before`, `term` and the term of a forced recovery are each one value. A drill that forces a recovery on a copy would fence the original. Release 0.8.0 also drops fields that it does not know. |
| A new life for each branch, which reads its parent as a restored dataset does | Every restart would add a folder that reads fall through, and needs an entry in the catalogue. |
| **Manifests, snapshots, cuts and keepers for each branch, and the files' objects shared** | Chosen. Objects are named by their checksums, so two clusters cannot harm each other by writing. Only deletion has to look at the other branches. A branch that is given up is purged by the code for a dropped dataset. |

These were judged by reading, and only the last was built.

**Only the directory's writer begins a branch.** If any replica could, 300 nodes that start together would begin up to 300, and a conditional write does not tell a loser whether the winner is of its own cluster. The writer is a keeper too, and vouches for the other nodes of the directory, so a dropped dataset, which has no replicas, still has keepers.

**A replica with no branch goes by what all the branches keep.** Reading the newest manifest would have let a copy's shorter retention write off the original's evicted spans, by O8, in the seconds after the original restarts.

**Cost.** One more listing in each round, and a second on a group's first replica. After a whole restart, uploads wait about 8 s, where they waited 6. Then the tier grows, and `restore` must be told the branch, until an operator confirms; and deletion waits a week more. A whole restart stores one more snapshot of each group. With the directory down after a whole restart, nothing is uploaded.

**What is left.** A clone whose operator confirms it can do harm, after seven days. So can a clone that still runs release 0.8.0, in branch 0. A clone of running machines, with their memory, is the same run twice, and nothing tells the two apart.

**Tests.** `BranchesTest.*`, `DeletionTest.*`, `AuditTest.AReplicaWritesOffOnlyWhatNoBranchKeeps` and `test_tier_copies.py`. The simulator now runs the directory's real code for branches, restarts it, and makes it deaf to the keepers half the time. By hand, an upgrade from 0.8.0 began no branch when it was rolling, in either order, or when all nodes stopped and one came back on 0.8.0.
