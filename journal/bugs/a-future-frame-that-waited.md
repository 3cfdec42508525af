# A frame from the future was saved after it had waited

**How it showed.** A gateway started in an outage and heard one frame 3 s ahead. It was saved, and the next 149 sound frames were
lifted to its stamp. No pair and no kill were needed.

**Cause.** `future` was judged in four places, each by the present clock. Routes, waiting files and sockets said how long a frame
had waited, and nothing read that. `append` did not say at all.

**Fix.** Every short cut now steps aside for a record that was ahead when it reached its source, and `GroupWriter::take_early`
alone marks it. `append` counts its wait. A wait that spans a raising of the clock is shortened by that much, and what came while
an unconfirmed clock was ahead is judged again.

**Tests.** `Waited.*`, `WaitedAcrossAMoveOfTheClock`, `WrongClockAtTheStart`,
`test_a_frame_from_the_future_that_waited_is_rejected`.

**Cost.** One comparison for each record, and one reading of the monotonic clock for each `append`.

**Considered.** Marking at once when a wait is given. A source that times its waits by its own clock would then have a sound
record marked after a pause, so the mark still waits for the next reading of the clock.

**Found afterwards.** Going by arrivals made sound frames `future` if they had waited on disk from a run whose clock was behind,
and that clock was then set right. Waiting files and the spool now note the monotonic clock too, so the next run allows for the
step: `test_waiting_frames_are_judged_by_a_clock_that_was_set_right_between_two_runs`. Across a restart of the machine no step is known, and a
whole outage's frames stayed `future`. The sensors now decide: a label counts the trusted records that an unconfirmed clock found early, less those that it did not, and if they are the majority the clock was slow
(`SpoolOfAnUnconfirmedRun.*`). A lone device that says it is locked, and is ahead for most of such a run, cannot be told from that. Its frames are then judged by the next start.

The audit found the same within one run: a wall clock that was set right before the cluster was reached made every wait a day long.
The feed now moves its arrivals as it takes over the gateway's clock: `test_waiting_frames_are_judged_by_a_clock_that_was_set_right_before_the_nodes_were_reached`.
