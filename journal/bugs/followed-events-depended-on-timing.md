# Followed events depended on how the stream was cut

**Found by** an independent test of reads.

**How it showed.** A stream that was held up lacked the trip of a sensor that was renamed afterwards. With a lateness of 5 s, a stream said nothing for a minute. And a class's events lacked a change if the span began while the sensor was in another class.

**Cause.** Each stretch went by the names at its end. It ended at the clock, which was never stable within the wait. And the values at its start came from the class's picture, which leaves out a sensor that is away.

**Fix.** `EventStream` ends a part at each change of labels, and follows the frontier. It keeps each sensor's state from part to part and through failures, where it used to learn it again from one second of records. The start takes departed sensors too.

**On the way.** One read of a span still goes by the names at its end. Giving it the names of each instant would make it equal a stream for any selection, but would change final answers, and `--sensors NEW` would silently lose the events from before a rename.
The frontier that the fix followed at first left out the sensors in `of()`. An independent test showed that a slow one still cost a minute.

**Tests.** `test_followed_events.py`.

**Cost.** One more round trip for each stretch.
