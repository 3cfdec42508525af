# The audit waited for the expiry of an instant that a hold kept

**Who found it.** CI, once, in `test_triggers_miss_no_fault_while_sensors_and_nodes_come_and_go`.

**How it showed.** "The trigger 'plain' did not keep the faults [1, 2, 3, 7, ...]", and the same for the other trigger. That list was every fault of the run, and each had its firing.

**Cause.** The audit was wrong, and no record was lost. It reads a hold only once the retention has passed it, and it took the instant just after the hold as its sign. Since holds have [margins](a-hold-lacked-what-its-reads-need.md), the next hold keeps that instant if its fault comes within 351 ms. The audit waits 300 ms between faults, so it took a machine that starts a script in under 51 ms. It then waited for ever at that hold, read none behind it, and called them all lost.

**Evidence.** Under the audit's load on a crowded machine, faults were at least 554 ms apart, and every run passed. With the bays alone, they were 340 to 359 ms apart. One run had faults 1 and 2 at 348 ms, and failed with CI's words. Another had 9 and 10 at 340 ms, and named just those. In both, `digest` of the awaited instant still answered.

**Fix.** The sign is the first instant after the hold that no hold keeps. Every hold must still be read whole past the retention. A hold that is never read is now reported with the command that failed and the trigger's progress.

**Test.** `test_the_audit_awaits_the_expiry_of_no_instant_that_the_next_hold_keeps`.

**Wrong guess.** That a busy machine would show it. Only a fast one does.
