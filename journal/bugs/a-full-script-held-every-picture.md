# A script that is full of late records holds every picture (open)

**How it shows.** One `append_many` of 2.4 million late rows stalled reads of other sensors for 3 s, or for 8 s in a group that had a rival slot.

**Who found it.** A tester.

**Cause.** A source that cannot be emptied holds the seal where it last was empty. The rows come faster than they are logged, so once the buffer is full the inbox is never empty, until the call ends.
We had blamed the rival. Its look-ups only slow the logging, so that the buffer is full for longer.

**A fix that was undone.** While late records filled most of the buffer, the seal followed the oldest record that the inbox had been given. The worst read fell from 8 s to 1.3 s.
But a tester found that old rows pile up in an outage too. A caller that was pushed back meanwhile kept its on-time readings, and 200 of those were then `late`, which is worse than a stall (P10).
[A second change](a-late-retry-passed-a-backlog.md) had the same effect, so this one's share was not measured by itself. With both gone it is as in the last release: one run of six has such records,
if the inbox is emptied before the caller has handed on what it kept.
The gateway cannot see what its caller keeps. Telling an outage by a spell with no acks would miss storage that is only slow, so we did not try that.

**Test.** `FullScript.HoldsNoFrontierForItsLateRecords`, which is expected to fail.
