# A leap second could close a writer's stream

**How it showed.** The system test of a leap second failed once in a whole run, and then 33 times of 80 on crowded cores. The gateway's
stream was closed 0.7 to 1 s after the step, and most of the leap second's frames went to the late log.

**Cause.** Only gateways knew of leap seconds. To a replica whose clock had stepped back, the seal from just before midnight was nearly a second
ahead. So it held every batch, and blamed the writer. That lasted for longer than the grace, and it was a race whether a term closed the stream before the clock caught up.

**Fix.** A replica whose clock steps back a second, into the last second of a day, takes it to stand still until midnight. The ceiling still bounds it, so nothing
can be sealed sooner than it could have been without the step.

**Tests.** That test then passed 64 times of 64 on the same cores. `FramesInFlightAtALeapSecond` now also wants acks during the leap second.

Why the frames of a closed stream went to the late log was [a second bug](a-leap-second-made-records-seem-older.md).
