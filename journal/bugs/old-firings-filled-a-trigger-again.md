# Old firings filled a trigger again

**Found by** an independent test of triggers.

**How it showed.** A trigger was full, and its holds were dropped. After a node of the directory was replaced, 100 holds of the old chatter came back, and the next fault got none.

**Cause.** A full trigger logged nothing, so how far it had got was only in a file of each node.

**Fix.** Progress past firings that were not kept is logged within a second, or at the latest as soon as the trigger has room. A burst that is partly logged already makes a hold only for its rest.

**Tests.** `test_a_new_node_finds_no_firing_again_that_a_full_trigger_had_passed`.

**Cost.** Chatter at a full trigger adds entries to the catalogue, within the allowance for progress.
