# A restart judged a `future` frame again

**How it showed.** A frame 1.5 s ahead was spooled in an outage. Its gateway started again after that time, with a clock 90 ms wrong. The frame was saved at its false time; or a pair logged it as both `future` and `late`.

**Who found it.** The audit, with seed 9551101, in the last promise check. Its tester traced it.

**Cause.** Once a clock has been set forward, what seemed early is judged again by when it came. For a spool's leftovers, that was taken to be the restart.

**Fix.** They are judged by when their run had spooled them, if its clock was confirmed. A standby now works that time out too.

**Wrong guess.** That [the fix for a true twin](a-true-frame-passed-for-its-future-twin.md) had caused it. That was about to be undone when the trace came. A first mend covered only the writer.

**Tests.** `FutureInASpool.IsStillFutureAfterARestartWithASlowClock` and `IsStillFutureToAStandbyThatRestartsWithASlowClock`.

**Cost.** None.

**That was not enough.** A second tester ran that seed again, and a frame was kept twice for 134 sensors. A pair's former *writer* still saved a frame that was 1.5 s ahead, probably as it spools it again late in its stop.
Frames under half a second ahead were missed too. So a frame that a confirmed clock spooled as early now stays so, as it does after a restart with a right clock
(`test_a_future_frame_stays_out_of_every_view`, `SoIsOneThatWasOnlyALittleAhead`).

**Its cost,** by reading: a sound frame that seemed early just before its run's clock was confirmed, and was spooled just after, stays `future`.

**Leads, by reading.** Parcels that pass beneath a floor, or are split by a move, may be left with no such date. No tester has tried this last change.
