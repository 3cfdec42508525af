# A standby that had just started took over too soon

**How it showed.** In drawn scenario 23017, one of a pair was restarted while the other was paused for 100 ms. It took over
within 40 ms, and 1,616 on-time records that only the paused one had heard were `late`. A lone gateway would have saved them.

**Cause.** A standby that had not heard everything above the frontier waited only four times the `lateness` more than usual.

**Fix.** It waits three quarters of the grace, as it does in the other cases where a takeover would cost records.

**Test.** `Pressure.AStandbyThatHasJustStartedWaitsOutAPauseOfTheOther`.

**Cost.** If the other is really dead, and died before this one was listening, reads stall for 375 ms and not about 30.

It could not wait the whole grace, or the stream would have closed. [That came later](each-of-a-pair-has-a-grace.md).
