# The time that a group had kept was not used

A live group keeps a ceiling on monotonic time. Three wrong verdicts came from not having it when it mattered.

## Slow nodes outvoted a script

**How it showed.** Two nodes had stepped back and the third was down. A script with a right clock went by theirs, and its timed records were `future`.
[The first report](slow-nodes-outvoted-a-script.md) left this open.

**Fix.** Each reading comes with the ceiling, which never falls, and to agree with it confirms a gateway's clock (C4).

**What that did not do.** The script then kept its clock, but 12 records of 20 were still not saved: the replicas blamed it for seals ahead of their clocks, and closed its stream.
Our first answer was to blame no batch beneath the ceiling. A seed then showed a group that had started with a wrong time, and never closed a stream that was stuck on a batch of that time.
So the writer's own clock must still bear the batch out.

**Cost.** After a leap second the ceiling is a second ahead for good, and a machine that missed the leap would be believed for ever. So the ceiling is not shown once all three clocks have stayed beneath it for ten times the difference.

## A group that restarted with a wrong time took it

**How it showed.** All nodes and every client restarted a day ahead, and the frontier moved there. [We had called that impossible to tell](wrong-clocks-sealed-the-future.md) from a day's outage. It is only if every machine has rebooted.

**Fix.** Each replica stores its ceiling beside its boot's id, and recalls it after a restart. One such replica is enough, since Hellos carry it. `model/ceiling.pml` has the rule and two planted bugs.

| Option | Result |
|---|---|
| Run on the recalled ceiling, as a group that never stopped does | If that ceiling is the wrong one, as after a virtual machine was paused, right gateways would be outvoted and their records `future`. |
| Wait while the clocks are far past it | Chosen. It costs time and no verdict, and `status` says what to do in either case. |
| Forget it at a clean stop | A restart by the service manager is the commonest kind. |

**Cost.** Restarting all the nodes no longer makes a group accept a jump. The operator also deletes the `ceiling` files, or reboots.

## A dead replica's Hello set the ceiling

**How it showed.** After a power loss with right clocks, on-time records were `future` (seed 642042736 of `--only both`, on 0.6.0).

**Cause.** A Hello from before the power loss arrived 386 ms late. A replica inherits only from an incarnation that its term names, but that very Hello got the dead one a name.

**Fix.** The incarnation must also be a first member of the term, or have heard of it. `ADeadReplicasHello.SetsNoCeiling` shows it.
