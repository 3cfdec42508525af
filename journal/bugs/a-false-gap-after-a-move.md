# A false gap after a move

**How it showed.** A moved sensor with no rate got a second gap when its writer paused, and that one stayed open while 20 records a second were saved.

**Cause.** The old group's stream still claimed the sensor, so its silence began an absence there. The writer's next stream did not claim it, so nothing ended that.
The reader heeded only moves after an absence began.

**Fix.** The reader keeps each absence with its group. A sensor starts in its first group, and the moves say where it was from then on. An absence counts only
within a stay in its own group. That also covers the new group's stream, which claims a sensor before it arrives, and may never get it.

**Tests.** `test_a_gap_of_a_moved_sensor_ends_when_it_reports_again`, and `ASilenceCountsOnlyWhileTheSensorIsInThatGroup`.

**Cost.** None. It rests on [moves being real](a-move-that-never-happened.md).

**Not taken.** Giving up the claim at the move: absences that are already stored would stay wrong.
