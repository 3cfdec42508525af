# A wiped node was well for its first moments

**How it showed.** `/healthz` gave 200 for 10 to 20 ms after a start on an empty folder, so a script that waits for 200 went on to the next node.

**Who found it.** A tester.

**Cause.** The wait for the directory's word counted only once the node had heard of some group.

**Fix.** It counts from the start.

**Test.** `test_a_wiped_node_is_not_well_before_it_has_heard_any_peer`.

**Cost.** A node of a cluster that is yet to be made gives 503 for its first 5 s.
