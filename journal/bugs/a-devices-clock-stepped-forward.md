# A tracked device's step forward was only worked off

**How it showed.** After a step of 80 ms, frames were saved that much too late for half a second, and less so for four times the step. After one of over 200 ms they are `future` for good.

**Who found it.** A tester.

**Cause.** A device's numbers step with its times, so the rhythm showed nothing, and the step passed for a faster path.

**Fix.** A frame that skips a report, and comes over a period before it can have been taken, shows a step. Until the correction has followed, the step is taken out of each frame that shows it and would be saved.
A frame that does not show it goes by the old correction, so a clock that comes back needs no detecting.

**Tests.** `TrackedDevice.AStepForwardIsTakenOutBeforeAnyFrameIsSavedByIt`, `ALargerOneMakesFramesFutureButMovesNone`, `AGlitchMovesNoLaterFrame`, `NearFalseTime.ThatIsTakenForAStepCostsNoneEither`.

**A first fix that was undone.** It moved the correction itself: at once, or for `future` frames once the step had lasted for its size, and moved it back if a time fell and fitted the old one. A second tester broke it twice.
If the first frames after a glitch were lost or delayed, the correction stayed too low, and that heals at 500 ppm: every frame was `late` for minutes. And steps added up past what a pair may differ by, so a restarted standby logged saved frames as `future`.

**Cost.** A glitch under `max_skew` that is shorter than its size has up to that many true frames `out_of_order`. They are in the late log, and before, as many were lost or wrongly stamped.
For 2 s after a step, a frame that is delayed by over half of it is stamped by the old correction.

**What is left.** Frames over `max_skew` ahead are still `future` (`AStepForwardIsTakenOutAtOnce`, expected to fail). A step and a glitch are the same until the glitch ends. Had such frames been saved, a clock that came back
would give numbers beneath saved ones, and those sound frames would be `out_of_order`. Spare keys for them would not do: a restarted standby has seen no step, and would log the same frames under their usual keys. A step of under a period gives the same frames at the same moments as a faster path, and is worked off.
