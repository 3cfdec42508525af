# A tracked device's clock stepped back, and nothing noticed

**How it showed.** A tester set a tracked PMU's clock back by 80 ms. Its frames were saved that much too early for minutes. After a step of a second, every frame was `late`.

**Cause.** A step is known by a time that is off the rhythm of the numbers. A device's numbers are made from its times, so they never are, and the step passed for a slow path.

**Fix.** No path gives one time two sets of values. If the last time before a fall comes again so, and three evenly paced frames are all late, by no more than the fall explains, the least of their delays is the step.

**Tests.** `TrackedDevice.*`.

**Cost.** A checksum of each tracked device's frame.

**Wrong guess.** Any time that went back first counted. A second tester swapped two frames as a path got slower, and the frames after them were saved 40 ms wrong.

**Left.** A step is missed if that one frame is lost, or has the same values.

**What no rule can do.** A step back that repeats no time (it is under a period, or the device keeps silent through it) gives the same frames at the same moments as a path that got slower.
After a step of one period or less than two, one frame may be stamped early before the third has come.

**Considered.** Measuring afresh at each repeated time: a device whose frames come by two paths would never be followed. Acting on the first frame: a straggler would be stamped as new.
