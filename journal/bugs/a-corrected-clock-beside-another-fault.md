# A corrected clock beside another fault

**How it showed.** An audit with `--corrections` nudged every clock forward five times by 30 ms while every node was paused. The gateways followed none of the nudges until the nodes woke.
From the fourth nudge on, 46,918 punctual records were rejected, and 15,800 frames got one verdict from each gateway of the pair.

**The cause** had three forms, all in the rule for following the wall clock without a hearing.

| The rule | Where it failed |
|---|---|
| It took only one step of over 50 ms. Smaller ones were left to a hearing. | A hearing needs rows from the nodes, so in an outage small steps added up to more than `max_skew`. |
| It waited half a second for the sensors, and a doubtful frame waited 100 ms, both by the clock. | A gateway that was starved let that time pass with the evidence unread in its socket. |
| The sensors had to be nearer to the wall clock than to the gateway's. | A path of 200 ms hid over half of a step of 350 ms. We found this one while writing the tests. |

**Options.**

| Option | Why not, or why |
|---|---|
| Hold hearings with no nodes | The sensors alone would then move the clock, and one device's glitch would make every other's records late. |
| Always go to the lesser of the wall clock and the sensors | It needs no wait at all. But beside a wall clock that is wrong, every glitch would be followed. |
| Longer waits | They only move the limit, and a doubtful frame is in no spool. |
| **Keep the part of the wall clock's lead that the sensors have not yet judged, and end each wait by what has been read** | One rule covers one step and many, a quick path and a slow one, and a gateway that runs or does not. |

The sensors must have *risen* by half of that lead, measured from where they were before it. So a device that was always early bears out nothing.

**The audit's check was wrong too.** It allows a script's record to be `future` while the nodes have yet to believe a step. It took a sending with no answer to have ended at time zero, so a retry that got the first sending's verdict was a breach.
Such a sending now ends when its script did. That explains 559 of that run's 561 breaches of this kind. The run's record is gone, so the other two stay untraced.

**Tests.** `CorrectedClocks`. Five of its six tests fail without the change, and the sixth guards against following too readily.

**Cost.** A frame that seems `future` just after a false step waits for as long as its gateway is behind its sources, up to 10 s.

**What is left.** A device that makes up the skipped frames, and itself stops for over 100 ms before it is halfway through them, cannot be told from one with a glitch. Those that it had sent beyond `max_skew` are `future`.
