# A pair had less grace than a lone gateway

**How it showed.** On-time records were `late` in two cases in which a lone gateway would have saved them. One of a pair was out for 375 to 500 ms
while the other started. Or the writer died, and its standby was out, for less than the grace, just as the writer's grace ran out.

**Who found it.** A reading of the code, after [an earlier fix](a-restarted-standby-took-over-too-soon.md). Both were known issues.

**Cause.** Only a stream had a grace. Once the writer's had run out its stream closed, and the frontier passed all that the standby held.
So a standby had to take over before then, ready or not, and could not be out itself.

**Fix.** Replicas remember a standby whose Open has lapsed, and leave the stream open until that one too has been unheard for a grace.
A stream that a standby is about to take over is not closed for silence. So a standby that may lack records now waits the whole grace.

**What failed.** With both waiting a whole grace, one lost Open of the one that had heard more let the other win. The simulator's sweep found that. One that may lack records
now also waits out the grace of such another.

**Tests.** `Takeover.OneThatMayLackRecordsWaitsForAnotherWhoseOpenWasLost`, `OneOfAPair.*`, `Stall.AStandbyThatPausesAsTheOthersGraceRunsOutLosesNothing`,
`Takeover.NoStreamClosesWhileItsStandbyIsOutForLessThanItsOwnGrace`, and the story `standby-has-its-own-grace`.

**Cost.** If the writer dies as the other starts, reads stall for 500 ms and not 375. If both die, one after the other, they stall until a grace after the second.
No message changed. A replica of an earlier release closes the stream as before, and opens the standby's in the same term.

**Checks that changed.** The simulator allowed three quarters of the grace for a takeover by a standby that had started a moment before, and now allows all of it.
It already did so for one that had just restarted. A unit test timed a takeover and a wait for causes together; it now times each.

**Limit.** A replica that restarts forgets such a standby.
