# A writer whose clock was ahead saved what its standby had logged

**How it showed.** After jumps of every clock, the writer of a pair kept a time 400 ms ahead of the nodes'. Its standby logged a tracked sensor's record as `late`, and the writer then saved it (seed 46201468).

**Who found it.** The simulator's sweep.

**Cause.** A correction follows its gateway's clock, so the writer's base times were 400 ms later than the standby's. The replicas took its batches only as their time came. The standby logs a record once the frontier
has passed its own base time by twice `correction_max`, and the writer's batch was then still to be taken. [An earlier fix](a-standby-with-a-wrong-clock-logged-early.md) had covered only a standby whose own clock is wrong.

**Fix.** Such a writer keeps the frontier about `max_skew` ahead of a right clock. While it has been over half of that ahead in the last half second, a gateway logs such a record of another's sensor only ten minutes later. At first only the present lead counted, but that dips between two batches.

**Test.** `BothOfAPair.AStandbyLogsNothingThatAWriterWhoseClockIsAheadHasSent`.

**Cost.** While the frontier is that far ahead of a standby's clock, what only it heard of a tracked or unlocked clock stays in its spool for up to ten minutes, and does not prompt a takeover.

**Limit.** It is evidence, not proof: a writer that stays over ten minutes ahead for as long, or a frontier that something else holds back meanwhile, can still mislead the standby. A proof needs each writer's correction in every batch.
