# A script's move cut a gap short

**How it showed.** A relay's gateway was away, and a script moved the relay and saved nothing. `gaps` left out the time from the move until the script let go. A script that took the relay on just after a move left out the time until its first record.

**Cause.** The new group heard of the silence only in the script's Finish. And a reader passes over a script's silence that begins before the sensor arrives, since that may be left from an earlier stay.

**Fix.** As it notes such a move, the script replaces its stream in the new group, whose seal is held at the move, and names the sensor as still absent. Each Open also gives the instant of its writer's last move there, and a script's silence begins only past that.

Carrying the silence over in the reader was not built. It would need the old group for reads of the new class, and a silence's end that the new group may have dropped as empty.

**Tests.** `LeavesNoInstantAfterAMoveOutOfTheSilence`, `test_a_gap_goes_on_through_a_scripts_move_of_its_sensor`.
