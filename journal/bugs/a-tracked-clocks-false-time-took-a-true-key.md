# A tracked clock's false time took the key of the true frame

**How it showed.** A tracked PMU's clock was 3 s ahead for a second. The 50 sound frames of that second were then `conflict`, in no log, and counted as lost.

**Who found it.** A tester.

**Cause.** [The fix for trusted clocks](a-false-time-took-a-true-key.md) left out every tracked one, since two gateways may judge it differently until both have measured it.

**Fix.** A `future` frame gives up its key once the gateway has measured the clock, or if it is further ahead than any correction could explain.

**Test.** `KeyedByTime.SoDoesAFalseTimeOfATrackedClock`.

**Cost.** While a clock is being measured, a `future` frame within `correction_max` of the limit keeps its key, as before. Otherwise one of a pair could save a frame that the other hands to it under a second key.

**A bug of the fix.** A second tester stepped such a clock by 160 to 300 ms beside a pair. Each of the two corrects a step at its own pace, so one saved up to 105 frames that the other logged as `future` under another key.
In a pair a frame now gives up its key only if it is half a second further ahead still: `KeyedByTime.APairThatDiffers*`.
Nearer ones take the true frames' keys, and those get [spare ones](a-near-false-time-took-a-true-key.md).
