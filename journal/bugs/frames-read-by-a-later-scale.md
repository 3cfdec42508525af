# Frames read by a later scale

**How it showed.** A capture that began in mid-stream had 3,050 rows of 120,000 V for a line at 60,000, with no note. So had a
gateway that started just before an unasked device changed.

**Cause.** A configuration released every held frame of the right size, even those from before the edge of bit 10 that marked
its change. At the end of a capture, frames after an announced change were read by the old one.

**Fix.** A configuration that differs from the last describes only the frames since the last point at which it may have changed.
The rest are left out and counted, as are those after a change that no configuration follows.

**Tests.** `c37_changes_test.cpp`, whose seeded test draws changes of both standards and configurations at any time;
`test_held_frames_are_not_read_by_a_later_scale`.

**Cost.** Frames in doubt are left out, though some were sound. Held frames wait for one more frame after a new configuration.

**Wrong guesses.** At first a configuration released its frames at once. But a device may send it between the last frame of the old
scale and the first of the new, so only the next frame shows whose they are. We then waited only while the bit was up, and the
seeded test found the same case for the standard of 2005, where it is down.
