# A pair logged one frame as `future` and as `late`

**How it showed.** A tracked clock stepped back by 100 ms, was corrected, and returned, during an outage. Its next frames were then just about `max_skew` ahead. One of a pair logged such a frame as `future`,
and the other logged it again, as `late`, under its content key. With fourteen such devices, every run had about six.

**Cause.** A frame with the very values of a `future` one is taken for the true frame of that time if it came when that time was due. That was told from its parcel's arrival, which is that of the parcel's *last* record.
After an outage that was a second later, so the very same frame seemed to have come when it was due.

**Fix.** Whether a tracked frame came before its base time is judged once, with its arrival, and kept in a flag. A correction that is given later, and raises the base time, sets the flag too.
No bit was free, so it is the one that `came_in_another_boot` no longer needs by then.

**Wrong guesses.** That the two always differed by a hair at the limit: a gateway that had just restarted had not measured the clock at all, and corrected the frame only afterwards.
And that the flag could go once a frame was stamped: that left one double in two runs, from batches that were lost with their stream.

**Considered.** An arrival for every record that waits, which is eight more bytes for each in the spool. Going by the parcel's first arrival, which is when it was offered and so no lower bound either.

**Tests.** `DisputedInAnOutage.*`. Each fails without its half of the fix.

## Early frames by TCP, across a pause

This stays a limit. The gateway already asks for the kernel's times of arrival. Reading one frame at a time does not get more of them: of 60 frames sent 20 ms apart to a socket that was not read, each run of 17 had the time of its last.
Linux merges waiting segments and keeps the later time (`tcp_try_coalesce`).

The order of frames does not settle it. An early frame that is followed by older ones is, byte for byte, what a concentrator sends when it resumes with the present and then fills in the gap.
A rule that called the first `future` would reject the second's sound frames after every pause.
