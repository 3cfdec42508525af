# An old spool was judged by its own clock

**How it showed.** Release 0.6.0 started in an outage with a clock 30 s slow, and was upgraded before the cluster came back. Its 251 punctual frames were `future`. And a frame that repeated a time was stored twice.

**Cause.** That release marked a frame as early by whatever clock it had, and judged the mark again later. This one takes a mark as final, since it sets none without a confirmed clock.
It had also stored the second frame of a time under a key that nothing looks up any more.

**Fix.** An old entry of an unconfirmed run is given arrivals, and is then judged like any other. Its label has the uptime of its writing, which no arrival is past. If the machine has rebooted since, they came sooner still,
so that bound makes no sound frame `future`. A marked frame also came before its clock showed its time, so the mark stands if that clock proves right.
A look-up of a content key asks for the two old keys as well, which covers a pair that is half upgraded too.

After a reboot, an unconfirmed run's uptimes are now dated by any entry that a confirmed run wrote in the same boot.

**What no rule can do.** Take a clock that is 30 s slow, sound devices, and a reboot of one minute. Then take a right clock, devices that are 30 s early, and a reboot of a minute and a half.
The spool has the same bytes in both, and so has every later message. So either sound frames are `future` in the first, or false ones are saved in the second. The first can be read in the late log, and the second is in every picture for ever.

| Considered | Why not |
|---|---|
| Giving the earlier boot the error that this boot's wall clock proves to have | A time service usually sets the clock at boot, so it would seldom help, and it is a guess. |
| Going by whether the device is punctual now | The device may have lost power, and been set right, with the gateway. |

**Tests.** `SpoolOfAnUnconfirmedRun.OfAnOldRelease*`, `GoesAfterARebootByAConfirmedClockOfTheSameBoot` and `FrameThatAnOldReleaseGaveAnotherKey`.

**Cost.** An entry was written up to 150 ms after its frames came. So if its clock was wrong, a frame of an old spool that was early by under 250 ms may be saved, as that release would have saved it.
