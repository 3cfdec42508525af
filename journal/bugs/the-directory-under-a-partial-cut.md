# The directory under a partial cut

**Who found it.** Two independent tests that cut single links.

**How it showed.** A client that was cut off from the directory's writer could register no sensor. With the writer cut off from a group, `hold add` exited 5. With two of the directory's nodes cut off from each other, they took the writer's place from each other three times a second, and no dead replica was replaced.

**Cause.** Only the writer answered, only it spoke to the groups, and its heartbeat went only straight to each peer.

**Fix.** The other two replicas pass on the heartbeat, clients' requests, and the writer's requests to any node that has not answered it for 250 ms (`src/directory/detour.h`).

**Tests.** `test_cut_links.py`.

**Cost.** A dead node is dialled by three nodes, and not one.

**Why not fail over.** A writer cannot know which clients it does not hear. And with two cuts, no node may reach everyone.
