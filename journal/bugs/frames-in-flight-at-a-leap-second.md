# Frames in flight at a leap second were `future`

**How it showed.** With an 80 ms path, the last three frames of 23:59:59 were in neither view.

**Cause.** They came after the clock had stepped back, and only flagged records were allowed the extra second.

**Fix.** During a leap second nothing up to its midnight is ahead. A wait that spans the step is allowed the second too.

**Tests.** `FramesInFlightAtALeapSecond`, `test_frames_in_flight_at_a_leap_second_are_saved`.

**Cost.** In that second a clock that is up to a second ahead is not noticed.
