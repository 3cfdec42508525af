# Full disks made a waiting writer seem silent

**Found by** an independent test of the spools.

**How it showed.** A group's nodes restarted on full disks, and a script's records of the whole outage were `late`.

**Cause.** A writer offers a refused batch again ever more seldom, down to every 240 ms, and a script's grace is 100 ms. Its polls were no sign of life.

**Fix.** While its batch is refused for want of room, a writer that can hear says with each poll that it is alive. The replicas of every release understand that.

**Option.** A replica could remember the refusal, but would forget it in a restart.

**Cost.** One more small message for each poll, while the disks are full.

**Test.** `ScriptBesideFullDisks`. It needs the nodes to die one after another. A story of the same faults passed without the fix, and was dropped.
