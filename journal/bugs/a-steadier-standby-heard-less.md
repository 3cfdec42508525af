# A steadier standby took over, though it heard less

**Who found it.** An independent test of the handover, before it was released.

**How it showed.** Beside a writer that stalled for 6 ms in 50, three standbys took over and should not have. One missed a frame in five, and 235 of 1,250 were `late`. One had lost a slow device, and took the group 13 times in 40 s. One had a narrow uplink, and the good gateway was then barred for 30 s, so reads waited 14 s.

**Cause.** The rule counted records that came late, and not those that never came. Nothing remembered that a try had gone badly. And the bar on taking a group for its link applied to whoever had lately written it.

**Fix.** Only stalls of over `takeover_after` count. The standby first counts each sensor's records against its rate. The bars now go by its own tries: one in ten minutes for stalls, and one in 10 s for the link.

**Cost.** The handover comes a second later. A standby still cannot tell that it is deaf to a sensor with no rate, as with any takeover.

**Tests.** `SlowPair.HandsNothingToAStandbyThatMissesRecords`, `SlowPair.HandsNothingOverForOneStallOrForShortOnes`, `StallingWriter.ThatHasTakenTheGroupBackKeepsItForLong` and `QueuedWriter.*`.
