# Each of a pair heard one frame of a repeated time

**How it showed.** A device stepped back by five reports. The writer heard only the first frames of those times, and the standby only the second, or the other way round. Five frames were in no log, and `lost` was 0 on both.

**Who found it.** A reading of the code, as what [the first fix](a-standby-dropped-a-repeated-time.md) left.

**Cause.** A standby compares values only where it has seen a key fall. Otherwise it asks only whether the key has a verdict.

**Wrong guess.** That a gap in its keys, or a jump in the delay, would show it when to compare. A standby that misses one frame and hears its repeat sees neither.

**A fix that was undone.** The standby compared every frame with the entry that had its key. That counted the five, for an eighth more of the nodes' time. But a standby that was behind caught up a third as fast,
and waited for groups that a sensor had left. With both mended, a second tester put it on a link of 20 Mbit/s. The answers were fifteen times the size, each was asked for again before it had come,
and the link stayed full for good: when the writer died, none of the next 30,000 frames was final. A frame that is lost in any case, and only not counted, is the lesser harm.

**Fixed later.** Both frames are now kept, and the test passes as `EachOfAPairHearsOneFrameOfATime.AndBothAreKept`. `Standby.OfADeviceAsksOnlyForKeysThoughItHasBeenCutOff` guards the link.

**Not tried at the time.** A checksum of the records in the answer about keys would show when to compare, in eight bytes. It changes the wire format, and there was no time left to test that beside older nodes.
