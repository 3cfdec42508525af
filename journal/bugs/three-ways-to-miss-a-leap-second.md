# Three ways to get a leap second wrong

## How it showed

An independent test of clocks found each of these.

1. A gateway that was paused for 110 ms as the leap second began had up to 2.2 s of frames `late`.
2. After a restart at the leap second, every frame of a free-running PMU was `future`, for good.
3. A tracked PMU that marked the leap second itself had 0.84 s of frames `late`.

## The cause

1. A leap was recognised only by a reading within 50 ms of midnight.
2. The new run inherited the correction from before the leap, and a fresh estimate of a second is past `correction_max`.
3. The gateway took a second off every correction, as if each clock had counted through the leap.

## The fix

1. It is enough that midnight lies between two readings.
2. If a month's end lies between an inherited correction and a fresh estimate, a change of one second does not count against `correction_max`. The few frames of that estimate are still `future`.
3. A frame that marks the leap second gives its clock that second back.

## The test

`AGatewayThatIsPausedAsItBeginsStillFollowsIt`, `InheritedCorrection` and `ATrackedClockThatMarksItKeepsItsCorrection`.
