# A damaged disk kept a new group from starting

**Who found it.** A sweep of the simulator's seeds: seed 3235.

**How it showed.** A dataset was "still being made" for ever. All three replicas of its group were up and had been told to create it, and one had a damaged disk.

**Cause.** A replica with a damaged disk reports that it is canvassing, and the term waits for the result (I6). But it began a canvass only beside a peer that had accepted some term, so that the empty disks of a new group would not canvass. Before the first term there is no such peer. An empty disk becomes intact with its Create, and a damaged one does not.

**Fix.** A replica that has a config canvasses beside any intact peer.

**Test.** `ADamagedDisk.CanvassesEvenBeforeItsGroupsFirstTerm`.

**Cost.** None.
