# A tracked device's step forward was only worked off

**How it showed.** After a step of 80 ms, frames were saved that much too late for half a second, and less so for four times the step. After one of over 200 ms they were `future` for good.

**Who found it.** A tester.

**Cause.** A device's numbers step with its times, so the rhythm showed nothing, and the step passed for a faster path.

**Fix.** A frame that skips a report, and comes over a period before it can have been taken, is a step. If it would be saved, the step is taken out before it is stamped.
If it is `future`, the step is taken out whole once it has lasted for its size. The old correction is kept for 10 s, in case the clock comes back.

**Tests.** `TrackedDevice.AStepForward*`, `TrackedDevice.OneThatMakesFramesFuture*`, `NearFalseTime.ThatIsTakenForAStepCostsNoneEither`.

**A test that was replaced.** The expected failure asked that a step of 400 ms be gone by the fourth frame. But a step and a glitch are the same until the glitch ends. Had that frame been saved, a clock that came back
a moment later would give 20 numbers beneath a saved one, and all those sound frames would be `out_of_order`. `KeyedByTime.SoDoesAFalseTimeOfATrackedClock` demands the opposite.
So false times are rejected for as long as the step is large, and true ones are not.

**Cost.** A glitch under `max_skew` that is shorter than its size has up to that many true frames `out_of_order`. They are in the late log, and before, as many were lost or wrongly stamped.
With a lone gateway the same holds for a larger one that lasts between once and twice its size.

**What is left.** A step of under a period gives the same frames at the same moments as a faster path, and is worked off. One of over `correction_max` and half a second is a wild clock, as at a start.

**Considered.** Waiting for three frames, as for a step back. Stamps cannot fall, so the two that were saved would have to be worked off.
