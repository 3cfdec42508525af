# One node on a folder of another life took over its group

**How it showed.** A cluster was started again with nothing, while one machine was away. When that came back with its old
folder, a stable digest changed on all three replicas, which then disagreed. A folder copied from another cluster without its
dot files did the same.

**Cause.** Only `.owner` named the cluster, and starting again keeps the cluster's id. Nothing in a group's data said whose
it was, and the highest term wins.

**Fix.** Each dataset has a life, as has the directory (I1 to I3). It is the random id of the request that made it, which
every release has logged, so old data has one too. A replica keeps it with its vote, and every message carries it. A stranger
is ignored, and sets its folder aside once two working peers have refused it. Readers and gateways say their life too, so a
whole group of strangers answers nobody, and a client that outlives its cluster fails. A peer's word that a group was dropped
counts only with the right life.

**Test.** `test_identities.py`: a foreign folder with and without a majority, a whole foreign group, and a foreign drop.
`model/lives.pml`.

**Cost.** Eight bytes in each message, and up to three writes of each vote after an upgrade. A disk that is put back from
before the upgrade is set aside, and copied again.

**What failed.** Drawing the life in a group's first term, or at the upgrade, lets two competing terms draw two. A new
cluster id at each start would have to reach every machine's file and certificate. Data that has never run under this release
has no life in its vote, so three such folders together cannot be told from the group's own.
