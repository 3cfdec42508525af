# The objects of rollups were never sampled

**Found by** a review of the stated limits.

**How it showed.** A rollup's object that was lost stayed lost, though every node had the file. Only a restore would have noticed.

**Cause.** The auditor walked only the tree of records.

**Fix.** It also reads the next rollup every 10 s.

**Test.** `test_the_object_of_a_rollup_is_uploaded_again`.

**Cost.** Two more requests for each replica in that time. Damage to an evicted block can still go unseen for long: reading them all would take as long as the history.
