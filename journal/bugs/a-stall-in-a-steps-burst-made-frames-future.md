# A stall in a step's burst made frames `future`

**Who found it.** The audit of a step of every clock, which failed by chance in CI, and an independent test of devices.

**How it showed.** Every clock stepped 700 ms, and a concentrator sent the frames between the two times. If it stalled for 150 ms partway, those that it had sent were `future`. If it stalled for 600 ms at the step, so was the rest, and a pair kept some frames twice.

**Cause.** Two timers. A frame that was 100 to 350 ms ahead waited only 100 ms for one that showed half the step. And the step was taken for false at the first frame that was read 500 ms after it, though that frame was the oldest of a backlog.

**Fix.** The clock follows as far as each frame that would be `future` and comes at most a period and a half after the last, so no frame of a burst waits. `StepTrial` ends the trial only when frames from after the step have come at one delay for half a second, and counts no gap for over 100 ms. While a step is being followed, no hearing takes the clock back.

**Cost.** In a false step's trial, a glitch of up to `max_skew` and a period and a half moves the clock, and is saved `in_doubt`. The trial lasts for 5 s with devices that report once a second, and for a minute with none that is heard.

| Wrong guess | Why not |
|---|---|
| Let the frames wait for the whole trial | No spool has them meanwhile, and they hold the seal. |
| Follow the whole step at any frame that would be `future` | A wall clock that is an hour fast and one glitch would seal an hour ahead. |
| Follow as far as any such frame | An existing test showed that a glitch of 150 ms was then saved. A burst has no leap, and a glitch does. |
| That was all | With a stall of 3 s, a hearing took the clock partway back. A step in a gateway's first 2 s is followed by another rule, which had not noted that. |

**What is left.** A frame that one of a pair hears early, and the other only when it is due, is still both `future` and saved. The second cannot tell it from a true frame with the same values, and to drop it could lose one.

**Tests.** `StallInABurst`, `StallsInABurst`, `SteppedMachine`.
