# A standby with a wrong clock logged what its writer then saved

**How it showed.** In one simulated run of 2,500, every clock went back a day. A standby logged a tracked sensor's record as `late`,
and the writer then saved it.

**Cause.** A correction follows the gateway's own clock, so the standby's base times were a day old. It logs a record once the frontier
has passed the base time by twice `correction_max`, which assumes that two gateways' corrections differ by no more.

**Fix.** If a correction is further back than `correction_max`, the frontier must also have passed the record's own time, or its
arrival by a clock that is not behind the frontier.

**Test.** `BothOfAPair.AStandbyWhoseClockWentBackLogsNothingThatIsYetToBeSaved`.

**Cost.** A late record of a sensor whose clock is that far ahead is logged up to `lateness` later.
