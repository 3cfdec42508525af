# Wrong clocks deleted history

**How it showed.** Two nodes' clocks were a day ahead for seconds, together or in turn, and all three replicas expired records that were seconds old.
In an outage longer than the retention, a backlog expired as it was saved, and effects lost their causes.

**Cause.** The horizon followed the later of the frontier and the middle wall clock, and a dead peer's last clock counted for ever. The simulator's check had the same rule.

**Fix.** A replica counts monotonic time, and notes the count at which each instant became stable (`history/upkeep/ages`). An instant expires once it has been stable for the
retention. The ages are in the base, so they outlast a restart and a copy inherits them. A stall is not counted unless the disk is nearly full.

**Tests.** `test_wrong_clocks.py`, `retention_test.cpp`, `ages_test.cpp`, the stories `age-outlasts-restarts` and `group-that-was-off-for-a-day-comes-back`, and `model/expiry.pml`.
The simulator now steps most or all clocks at once, and judges expiry by true time.

**Cost.** The base gains up to 1.4 kB, and is saved at least once a minute. Data outlives its retention by the time that its replica was off or stalled.

**Wrong guesses.**
- One "present" that may gain only on monotonic time would lag for good after each outage, and by decades after one boot in 1970.
- Marks were first joined by what each join lost. The oldest then swallowed all the others, a cheap step at a time. A mark now knows its whole error.
- A copy took its peer's count and then added its own stall, which the peer had counted. A seed expired an instant early.
- With nothing to expire yet, rewriting took the last of a full disk, and the count could no longer be saved. It now leaves a quarter of the reserve.

A time daemon's slew also changes the monotonic clock's rate, by 500 ppm at most with most daemons and 8% with chrony's default, for as long as it slews.
