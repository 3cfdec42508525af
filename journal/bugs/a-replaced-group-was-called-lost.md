# A group that had been wholly replaced was called lost

**How it showed.** A group's three nodes were replaced, and the `directory` folders were then put back from before that. `status` and `recover` called the group lost, while it ran on its new nodes.

**Who found it.** A tester.

**Cause.** The directory learnt of a roster only from the nodes of the one that it knew.

**Fix.** While no replica that it knows works, it asks every node, and takes the roster of a verified replica of that life with a later term. `recover` first tells it of the cluster file's nodes.

**Test.** `test_a_group_whose_replicas_were_all_replaced_since_is_found`.

**Cost.** One small message to each node for a group that is down: after half a second, and then less often, down to every 20 s.

**A bug of the fix.** A second tester had a lost dataset of 0.2.0 whose group's id was given out again. When the new group was down for 5 s, the search took the old one for it, and a stable picture changed.
Datasets of 0.2.0 have no life to tell them apart, so their groups are not taken from other nodes: `Seeking.*`.
