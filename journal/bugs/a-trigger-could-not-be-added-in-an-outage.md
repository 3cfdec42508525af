# A trigger could not be added while one class was down

**Who found it.** A reading of the triggers against their rules.

**How it showed.** `trigger add` with no `--class` waited 10 s and failed, so the healthy classes' faults went unheld for the whole outage.

**Cause.** It took its start from the frontier of all classes, tried the condition on all, and waited for every group to have the new settings.

**Fix.** It does all three with the classes whose groups each have two verified replicas, and names the others on standard error.

**Test.** `test_one_can_be_added_while_a_class_is_down`.

**Cost.** One more poll of the replicas. A class that is cut off but running keeps to its retention until the directory reaches it. What expires meanwhile is listed as missed.
