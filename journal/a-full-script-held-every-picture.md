# A script that was full of late records held every picture

**How it showed.** One `append_many` of 2.4 million late rows stalled reads of other sensors for 3 s, or for 8 s in a group that had a rival slot.

**Who found it.** A tester.

**Cause.** A source that cannot be emptied holds the seal where it last was empty. The rows came faster than they were logged, so once the buffer was full the inbox was never empty, until the call ended.
We had blamed the rival. Its look-ups only slow the logging, so that the buffer is full for longer.

**Fix.** While it is late records that fill a script, its inbox says when the oldest record that it has was given, counting calls that wait for room, and the seal follows that.
In an outage it holds the seal as before, since a caller that is pushed back may be keeping on-time records.

**Test.** `AnInboxThatIsNeverEmpty.*`, and the tester's script on real processes.

**Cost.** Pictures still trail by the time in which the inbox's 4 MB are logged. An on-time record that a caller gives only after such a backlog is no longer waited for once the buffer is full. It never was before that.
