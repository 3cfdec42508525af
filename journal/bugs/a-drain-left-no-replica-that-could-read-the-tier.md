# A drain left no replica that could read the tier

**How it showed.** Three new nodes had a wrong credential for the tier. Draining the three old ones exited 0, and every read of a block was then `unavailable`, even within the local retention.
Nothing was lost, but the tier had the only copy until the credential was put right.

**Cause.** A newcomer skips the files that its peer knows to be in the tier, and joins without reaching the tier itself. That lets a group heal while the tier is down.

**The fix.** A drain does not move a replica that can read the history while one that stays cannot. So it stops after the first such newcomer, says why, and goes on by itself.
A leaver that is dead, or that cannot read the history either, is still moved. Making every newcomer reach the tier first would stop healing during an outage of the tier.

**Cost.** Each further move of a group waits for the last newcomer's first round of work on the tier. It does not wait until that has fetched the files of its local retention.
