# A step back of the machines stalled pictures

**How it showed.** A bad time server stepped every machine back by a second, while the devices kept GPS time. Pictures stopped for 3.5 s, until the clocks were set right.

**Cause.** The gateways rightly kept their time. But a replica took no batch that was ahead of its wall clock, though its group's ceiling still showed the true time.

**Fix.** A replica goes by the ceiling while a writer's clock bears that out (C5). A gateway whose own wall clock has stepped sends the time that its sensors show, in the field that had its wall clock. So no message changes.

| Option | Why not |
|---|---|
| Always go by the ceiling for ten times the step, as for a step forward | If the step was a correction, right records would be late for eleven times as long. And a lasting step would stall all the same. |
| Take any client's word | A reader with a fast clock could carry the frontier past right writers. So a reader counts only in a group with no sensors. |
| Have the directory pass on the frontiers of other groups | Two groups with no writer would bear each other out for ever. |

A gateway must not take the nodes' time for a second opinion while they go by its own. So it asks for their wall clocks twice a second, and stays in doubt while most have fallen behind the time that they show.

With every machine stepped back by 2 s under load, the longest stall fell from 2.2 s to 1.7 ms.

**Tests.** `StepBack`, and `CLIENT_PASSES_CEILING` in `model/ceiling.pml`.

**What remains.** A group that has sensors but no writer stands still for the step. After a leap second the ceiling is a second ahead for good, so the rule is off from then on.
