# A stall on one of two redundant networks gave samples false times

**Who found it.** An independent test of Sampled Values.

**How it showed.** One network stalled for 1.2 s and then drained, while the other was prompt. Of the samples without `refrTm`, 604 were saved as good a second late, and the true ones of those times were conflicts.

**Cause.** Both networks fed one sequence, so a held-up copy seemed to follow on from the other network's last sample.

**Fix.** Each interface has its own `Stall` and its own `RateFinder`. A sample that waited is left out if the other network has brought an unbroken run that includes it.

| Not taken | Why |
|---|---|
| Know a copy by its values | A steady signal has the same values each second, so true samples would be dropped. |
| Believe one network at a time | A queue that drains passes through every delay, the prompt network's included. |

**What the fix broke.** An independent test let one network flap while the other lost a sample. The flap's 80 samples never learnt their second, and were logged as conflicts, 2 s early. `missing_frames` rose by 20,090. Such samples are now left out if the other network had no silence meanwhile. `NorDoesOneThatFlapsWhileTheOtherLosesASample` has the case.

**Tests.** `CopiesThatARedundantNetworkHeldUpKeepTheirSecond` and `ANetworkThatComesBackRepeatsNone`. On real processes with two interfaces, all 33,201 samples were then saved at their times, and none was logged.

**Cost.** A search of one or two networks for each sample. A sample that waits takes 32 bytes more.

**Two networks that share one interface** were [dealt with later](../a-time-needs-an-independent-clock.md).
