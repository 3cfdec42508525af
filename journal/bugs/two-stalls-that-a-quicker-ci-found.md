# Two stalls that a quicker CI found

The first is fixed. The second is a [known issue](../../docs/known-issues.md).

**A trigger of one class.** `test_a_healthy_class_goes_on_through_changes_to_either` failed in 5 of its first 5 runs, and then passed in 4 of 4. A trigger starts at the stable instant, which may be just before a sensor's change of class. Its first read then needs the sensor's new class, and the test kills that. `Scouts::take_turn` gave no scout to a trigger of one class, so nothing checked ahead.

At first the test was made to wait for the change, which dropped a promised case. Now a trigger has scouts whenever its *dataset* has two classes, and that wait is gone. A new test gives the class an hour's lateness until the other is down, so the trigger cannot have checked the change. It meets the race every time, and fails without the fix.

**A cut-off replica.** `test_a_replica_that_is_cut_off_does_not_count_and_is_replaced` failed in 5 of about 140 runs under a load of 50. Our first guess was that the directory had replaced the paused node. That was wrong, since the spare had no replica. Nodes 3 and 4 had gone through 12,000 views in a minute, and `status` caught them in the view of 4 and 5, though 5 heard neither. The directory replaces no member of the current view. We do not know why the views turn, or whether 0.8.0 does the same. The test now prints the status when it fails.
