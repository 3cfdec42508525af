# A restart judged a `future` frame again (open in part)

**How it showed.** A frame 1.5 s ahead was spooled in an outage. Its gateway started again after that time, with a clock 90 ms wrong. The frame was saved at its false time; or a pair logged it as both `future` and `late`.

**Who found it.** The audit, with seed 9551101, in the last promise check. Its tester traced it.

**Cause.** Once a clock has been set forward, what seemed early is judged again by when it came. For a spool's leftovers, that was taken to be the restart.

**Fix.** They are judged by when their run had spooled them, if its clock was confirmed. A standby now works that time out too.

**Wrong guess.** That [the fix for a true twin](a-true-frame-passed-for-its-future-twin.md) had caused it. That was about to be undone when the trace came. A first mend covered only the writer.

**Tests.** `FutureInASpool.IsStillFutureAfterARestartWithASlowClock` and `IsStillFutureToAStandbyThatRestartsWithASlowClock`.

**Cost.** None.

**Limit.** That time has twice `max_skew` of slack, and is the spooling's and not the arrival's. So a frame that was under about half a second ahead may still be judged again, as may one whose run was never confirmed. `SoIsOneThatWasOnlyALittleAhead` is expected to fail.

**Still open.** A second tester ran that seed again, and a frame was kept twice for 134 sensors. On real processes, a pair's former *writer* that restarts with a clock 90 ms wrong still saves a frame that was 1.5 s ahead, or logs it as `late` too.
It was found in the round's last minutes. `test_a_future_frame_stays_out_of_every_view` is expected to fail.
