# Two backlogs wait for each other's reminders (not fixed)

**How it showed.** `sim --tier --seed 199` is stuck. From 5.4 s to 13.1 s, with no fault, the frontier went only from 3.0 s to 5.4 s. Two writers' records name each other, and some causes make cycles. No check of an answer failed.

**Who found it.** The simulator.

**Cause.** Verdicts come in bursts of about 20 ms, each at a multiple of 256 ms, which is `reminders_apart_max`. So the writers wait for a reminder. Inferred from the code: `Causes::insist` asks at once only if the question has not been urgent lately, so a renewed urgency, or a cycle's chain, waits for the next reminder.

**Fix.** None was tried. The first to try is to repeat an urgent question at the quick pace, whatever its age, and to measure that on the backlog with dense chains.

**Test.** `sim-seeds-tier-199-expected-to-fail`. Any change of timing may make that seed pass without mending this, so a fix needs a unit test of its own.
