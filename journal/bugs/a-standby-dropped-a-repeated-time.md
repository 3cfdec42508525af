# A standby dropped frames that repeat a time, and did not count them

**How it showed.** A device stepped back by five reports. If only the standby heard those, or the writer was killed just then, `lost` counted fewer than five.

**Who found it.** A tester.

**Cause.** A standby drops what it has overheard once the key has a verdict, and does not compare the values.

**Fix.** It compares a device's frames if a key has fallen among them, and those of the second before a takeover.

**Test.** `RepeatedTimes.AreCountedAsLostByAStandby`.

**Cost.** A standby reads each overheard key once more, and asks for whole records in those cases. Each of a pair counts a frame that both have lost.

**What remains.** [A standby that hears only one of the two](each-of-a-pair-heard-one-frame-of-a-time.md) cannot know to compare.
