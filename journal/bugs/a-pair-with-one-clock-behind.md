# One of a pair with its clock behind gave frames other keys

**How it showed.** A standby started 30 s behind, in an outage. About 100 frames were both saved and `late`.

**Cause.** The route chose a frame's session by the gateway's clock, which nobody had confirmed.

**Fix.** The route makes a key from the frame alone. The gateway sets a `future` frame apart, logs nothing before its clock is
confirmed, and restores the key of a frame that only seemed early.

**Tests.** `KeyedByTime.AStandbyWhoseClockIsBehindLogsNothingThatIsSaved`, `Routes.AKeyDoesNotDependOnTheGatewaysClock`,
`test_a_pair_with_one_clock_behind_keeps_each_frame_once`.

**Cost.** None.

**Considered.** Keeping frames on their route until the clock is confirmed. A start in a long outage would then have had only
memory, and not the spool.
