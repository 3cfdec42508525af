# A returning site revived the history that was given up

**Who found it.** An independent test of the documented recovery from the loss of a site.

**How it showed.** Nodes A and B were lost, and the operator recovered their group from C. Later C lost its disk and was replaced. When A and B came back,
they formed the old roster with the empty C, beside the true one. A stable instant got another digest, and records that were saved there vanished.

**Cause.** To those three it looked exactly like a power cut with one dead disk, which T3 allows. Nobody else was asked, and nobody told them.

**Fix.** The empty disk asks the cluster's other nodes before it counts (I6). It does the asking, and not the proposer, because the returning site's cluster
file may lack the stand-ins. And the directory now points any replica that it has not placed to the group's roster (I7), which also frees a replaced node whose old peers are all gone.

**Tests.** `model/revival.pml`; the stories `trap-empty-disk-revives-what-was-given-up`, `trap-empty-disk-beside-a-silent-branch` and
`power-loss-with-a-dead-disk-and-a-dead-spare`; `test_given_up_rosters.py`.

**Cost.** After a power cut, a group with a dead disk is back about a quarter of a second later. If two or more nodes that are not drained stay down, it waits for an operator.
That cannot be avoided: those two could be the stand-ins. It holds even if one replica has stayed up, since that one may only have been cut off at the recovery. Each node reads its cluster file once a second.

**What failed.**
- One round of questions was our first rule. The model moved the group between two answers, so that each node was asked just when it knew nothing. Hence two rounds.
- The canvass first began only once a term had failed. After a long run of faults the terms are seconds apart, and the simulator found a group still waiting after 10 s.
- A site that returns on 0.7.0 ignores the new fields of a report. We thought that I7 would fence it at once, and an independent test lost records that way. Such a report now also claims that its sender has retired, which 0.7.0 heeds.
- A majority of the cluster's nodes is not enough: with two equal sites, the returning site and C are one.
- Waiting for every node would have stopped any cluster that had ever retired two machines, since those stay in the cluster file. Hence the list of drained nodes.
  At first an empty disk answered with an empty list, so a dead disk in each of two groups made both wait for those. An independent test of the fix found that.

**What is left.** An image of C's disk from before the recovery [needed more](an-old-disk-revived-a-roster.md).

**A later fix.** The peers' lists of drained nodes could be from before the recovery, and so excused the very stand-ins. An empty or damaged disk now excuses nobody (`PEERS_LISTS_EXCUSE` in the model), and `strike` takes dead nodes out of the canvass.
The price is an operator after a power cut with a dead disk, if two nodes are off and not struck. `status` warns of that beforehand.
