# Each of a pair heard one frame of a repeated time

**How it showed.** A device stepped back by five reports. The writer heard only the first frames of those times, and the standby only the second, or the other way round. Five frames were in no log, and `lost` was 0 on both.

**Who found it.** A reading of the code, as what [the first fix](a-standby-dropped-a-repeated-time.md) left.

**Cause.** A standby compared values only where it had seen a key fall. Otherwise it asked only whether the key had a verdict.

**Wrong guess.** That a gap in its keys, or a jump in the delay, would show it when to compare. A standby that misses one frame and hears its repeat sees neither.

**Fix.** The standby of a device compares every frame with the entry that has its key, and counts one that differs. The rules for when to compare are gone.

**Test.** `RepeatedTimes.AreCountedThoughEachOfAPairHearsOnlyOneFrameOfATime`.

**Cost.** One replica reads each frame back and sends it to the standby, in its paced share of a core. At 60,000 frames a second, in one run on a busy machine, the nodes took 12% more of a core's time than before and the standby 16%.
A pair of C++ gateways with keys of their own is not affected.

**Two bugs of the fix,** found by measuring it and by reading it. A standby that had fallen behind searched all of the history for each megabyte, and caught up a third as fast as before.
And it asked every group that a sensor had left, so it stood still while one was out (`AreSoughtWithoutTheGroupThatTheSensorHasLeft`). It now first seeks a frame in its own group, within `max_skew` of its time,
and kept up with 480,000 frames a second.
