# An effect was rejected while its cause's writer waited for its claim

**How it showed.** In simulated runs with only storage faults, an effect was `cause_rejected` just after an outage, and its
cause was saved some milliseconds later.

**Cause.** A cause is ruled out once its group has been seen to deliver for `lateness` with no writer of the sensor. But a
writer's request can be held up by the very fault. In one run an idle script woke while its link was still working off a queue, and the
replicas heard nothing of it for 100 ms. In another the request was lost in the outage, and repeated 20 ms later.
A gateway that starts during its group's outage met the same.

**Fix.** A replica does not say that a sensor has no writer:
- until it has worked for 40 ms since an outage of the group, or a pause or restart of its own;
- while an idle script's stream has not been sealed up to the time of the question, for that script's grace at most.

**Tests.** `Causes.OneIsAwaitedFromAnIdleScriptWhoseStreamIsBehind`, `Causes.OneIsAwaitedFromAGatewayThatStartedInItsGroupsOutage`,
and two that bound the wait.

**Cost.** After an outage, an effect whose cause really has no writer holds the frontier for 40 ms more. No message changes.

**What we did not do.** Waiting for every stream's seal would deadlock, since effects hold seals. Even an idle script's can be held,
if its buffer is full of effects for another group; hence the bound.

**Found afterwards,** by the simulator's sweep. One of a pair that has taken a group over claims nothing there until it has followed its sensors' moves, and holds the frontier meanwhile.
So the second rule now holds for any stream with no sensor, not only a script's (`Causes.OneIsAwaitedFromAGatewayThatHoldsTheFrontierWithNoSensorYet`).

That fix caused a stall of a grace in another seed: the stream with no sensor was waiting for the very frontier that the effect held. So a replica now answers, and marks its answer as awaiting a writer.
The asker overrules the mark once the sensor's own writer, in another group, has said that it lacks the cause (`Causes.NoWriterIsAwaitedInOneGroupOnceItsOwnHasSpokenInAnother`).
