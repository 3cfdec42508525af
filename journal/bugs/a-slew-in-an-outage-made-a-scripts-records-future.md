# A slew in an outage made an idle script's records `future`

**How it showed.** Every clock was slewed by 120 ms while the nodes were paused. An idle script's next records, timed by its wall clock, were `future` for 1.2 s.

**Cause.** Neither the script nor the nodes watched the slew, so both saw a step. The script kept its old time until the nodes would agree, and the nodes showed their ceiling until the step had lasted ten times its size.

**Fix.** A replica's answer to `AskFrontier` also has its wall clock. A script whose record fits its wall clock, but not its own, holds the record and asks (`WallCheck`). If two replicas' wall clocks have gone as far, it follows, as a gateway does whose sensors step with it. Its batches wait for the ceiling, so nothing is sealed ahead of it.

| Not taken | Why |
|---|---|
| Let an idle script keep reading its clock | It follows only steps of under 200 µs between two readings, so that mends one rate of slew. |
| Follow the wall clock whenever a slew could explain it | A false step of the script's machine alone looks the same. |
| Hold the record until the ceiling has followed | That holds the seal for ten times the step, also for a false one. |
| Count each agreeing wall clock as a vote that confirms a new script | Built. One node that had jumped with the script then confirmed it, as `SlowNodes.AreRightIfTheThirdAndTheScriptHaveJumpedAhead` showed. It takes two. |

**Cost.** Eight bytes in that answer. A script whose wall clock is a little fast waits a round trip for a `future` verdict, once a second. Nodes of 0.8.0 show no wall clock, so with them the records are `future` as before.

**Tests.** `SlewedScript.*`, for slews of 104 to 900 ms.
