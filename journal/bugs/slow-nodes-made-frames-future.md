# Two slow nodes made a gateway's first frames `future`

**How it showed.** One of a pair started while two nodes of each of its groups were 30 s behind. It logged as `future` frames that its partner saved.

**Cause.** Its first hearings last 4 ms, and frames came every 25 ms. Two hearings with no sensor let the nodes outvote it, and it took two more to go back. A running gateway fell the same way
if its sensors' path was over 50 ms long, or its wall clock went back too, since what sensors said was forgotten with each hearing.

**Fix.** A clock that is behind its group's seal has no vote, and one other replica then confirms. The first trusted sensors undo a vote at once if they side with the wall clock, before their records are judged.
What sensors have shown stands for 2 s against a jump backwards.

**Tests.** `SlowNodes.*`, and the audit with faults of clocks that overlap.

**Cost.** None.

**Wrong guess.** Asking the wall clock to be *near* the nodes' new time. A gateway that is ahead has its batches held, which loosens its bounds on their clocks, so it never came back (the simulator's sweep).

**What is left.** A script's records are timed by its own clock, so they have no vote. If two nodes are behind, and their group has sealed nothing later, a script that starts is outvoted and its timed records are `future`. That was [mended later](slow-nodes-outvoted-a-script.md).

**Considered.** Having slow nodes show the ceiling. It only ever rises, so it may be above the true time, and in a leap second it would send gateways a second ahead.
