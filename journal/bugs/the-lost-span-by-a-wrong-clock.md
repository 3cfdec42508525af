# The lost span went by a wrong clock

**How it showed.** After a kill, a run whose clock was 30 s behind reported a span that ended before the kill. In three simulated runs,
the killed gateway's clock was ahead and unconfirmed, its machine restarted, and the span began after the records that were lost.

**Cause.** The span was fixed at the start, before the nodes had confirmed the clock. And an unconfirmed statement was put right by the
difference between the two machines' starts, which means nothing across a restart.

**Fix.** Until the clock is confirmed, the span is widened to do for each of its settings, told again, and kept in the marker. An unconfirmed
statement counts only while the machine has the same clock. Otherwise the span begins in 1970.

**Tests.** `TheLostSpanReachesTheKillThoughTheNextClockIsBehind`, `ASpanThatWasToldByAWrongClockIsToldAgain`,
`TheLostSpanGoesBackWithAClockThatBothRunsHadAhead`, `AnUnconfirmedClockSaysNothingOnceTheMachineHasRestarted`.

**Cost.** A gateway that loses power before it has ever reached the nodes reports a span with no useful start.
