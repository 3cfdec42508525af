# Two backlogs waited for each other's reminders

**How it showed.** `sim --tier --seed 199` was stuck. From 5.4 s to 13.1 s, with no fault, the frontier went only from 3.0 s to 5.4 s. Two writers' records named each other, and some causes made cycles. No check of an answer failed.

**Who found it.** The simulator.

**Cause.** A cycle is found as the chain of waiting records goes round it, and a writer told its chain only in answer to a reminder. Those are an eighth of the effect's age apart, up to 256 ms. So each cycle took the longer, the longer the backlog was.
A question that became urgent again, or urgent for an older effect, could also wait for a reminder before its writer heard so.

**Fix.** A writer tells each new chain unasked, if the question is urgent and its effect is over 64 ms old. It leaves out a chain that leads to an older effect, which insists for itself. An asker asks at once whenever a question is more urgent than the writer was last told.

**Not taken.** Repeating urgent questions at the quick pace. Every group has one during a stall, so that would bring back the flood of reminders that [kept a laggard behind](../catching-up.md).
Telling every question of its chain would cost messages in each dense backlog. A cycle that is not urgent becomes so once it holds its group's oldest effect.

**Test.** `Chains.ABacklogWithCyclesDrains` has a cycle of three writers each 50 ms. Two seconds after an outage of 3 s, it was 4.6 s behind, and now has caught up. Seed 199 passes too, but any change of timing might have done that.

**Cost.** In a backlog, one more answer for each change of an urgent question's chain. No format changes.

**Dense chains.** The script of [that backlog](a-backlog-behind-causes-never-drains.md) could not be judged, since the machine's load was 57 to 128. With this fix it failed four times, and proved nothing twice. Without it, it passed once, at a load of 60, and proved nothing twice.
The one pair of runs with the same flags and load stalled for 14.1 s with the fix and 13.3 s without. In one run with counters, the fix added 14 questions to 109,191, and no answer to 14,000.

**The dense chains, on a quiet machine.** With this change, a pause of 3 s stalled pictures for 5.4, 7.0 and 13.4 s, at 3,400, 4,400 and 5,600 sensors. Without it, the last was 19.0 s, past the script's bound of 17, and 14.9 s in an earlier run. So that script is at its edge with or without the change, and a gateway whose thread is nearly full remains a known issue.
