# A step back hid in the delay that it had swollen

**How it showed.** Ten tracked PMUs stepped back by 80 ms. Two or three of them were then saved 75 ms early, for minutes.

**Who found it.** A tester.

**Cause.** A fall counted only while its frames were later than usual. If a window ended before the step was confirmed, "usual" came to include the step. The test's five steps had all missed that moment.

**Fix.** A frame that is over half a period late counts, whatever is usual. The evidence is still a time that comes again with other values.

**Test.** `TrackedDevice.SoIsOneWheneverAWindowEnds`.

**Cost.** None.
