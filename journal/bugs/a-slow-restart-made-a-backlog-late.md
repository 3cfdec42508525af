# A slow restart made a whole backlog late

**How it showed.** `long-run.toml` on too few cores rejected millions of on-time records. Running the benchmark found it, and a trace of each stream's seal placed every case at a gateway's kill.

**Cause.** The gateway was 10 to 30 s behind when it was killed for 200 ms. On the full machine its restart took 1 to 3 s, so its streams were closed, and all that its spool held was late.
A restart is slowest just when most is at stake, since it reads the spool's labels too. Closing the stream gained readers little, who were that far behind already.

**Fix.** A stream whose seal trailed by more than 2 s when its gateway was last heard gets that excess beyond its grace, up to 5 s. A script's does not, since it has no spool. A sound standby takes over as soon as before.

**Tests.** `CatchingUp.AGatewayThatFallsSilentFarBehindHasLongerThanItsGrace` and `AGatewayThatDiesFarBehindHoldsTheFrontierForFiveSecondsMore`.

**Cost.** A gateway that dies for good while it is catching up stalls reads for up to 5 s more.

**What remains.** This is no cure for an overload. With `--groups 24` on ten slow cores, runs before and after both rejected 11 million records. The first kill met a seal under 2 s behind, and a later restart took
longer than all the grace. Without real-time priority such a run rejected none, but the frontier still fell behind. A stream must close at some point, and its records are then in the late log.

**What failed.**

| Tried | Result |
|---|---|
| Starting a gateway at real-time priority | It waited 0.1 to 1.4 s for a core before it ran any of our code. |
| Resting a node until its starved worker gets as much as it does, and not an eighth | The frontier fell behind just as fast. |

**A bug of the fix.** The simulator's seeds 509 and 997: a new group's first batch may seal next to nothing, which passed for an hour's backlog. Such a stream now gets no longer.

**Later: from 1 s.** A gateway that had nearly caught up, to 1.7 s, took 590 ms to restart, and 1.1 million records were late. The benchmark's checker found that. Reads wait for 1 s by default, so those were being refused anyway,
and the excess now counts from there (`CatchingUp.SoDoesOneThatIsOnlyFurtherBehindThanAReadWaits`). A gateway that dies for good while it is behind stalls reads up to 1 s longer than before, still within the 5 s.
