# Two stalls that a quicker CI found

Both are fixed.

**A trigger of one class.** `test_a_healthy_class_goes_on_through_changes_to_either` failed in 5 of its first 5 runs, and then passed in 4 of 4. A trigger starts at the stable instant, which may be just before a sensor's change of class. Its first read then needs the sensor's new class, and the test kills that. `Scouts::take_turn` gave no scout to a trigger of one class, so nothing checked ahead.

At first the test was made to wait for the change, which dropped a promised case. Now a trigger has scouts whenever its *dataset* has two classes, and that wait is gone. A new test gives the class an hour's lateness until the other is down, so the trigger cannot have checked the change. It meets the race every time, and fails without the fix.

**A cut-off replica** was never replaced. That was [a view that nobody else had](a-view-that-nobody-else-had.md).
