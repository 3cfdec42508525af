# An idle script's on-time record was late

**How it showed.** After a second's rest, a script's record was `late` if it came in an outage of its group, or beside rising sensors with any `lateness`.

**Cause.** To let go of its sensors, an idle script closed its stream, and then nothing held the frontier for it.

**Fix.** It puts in that stream's place one with no sensors, in one term. That seals `lateness` behind the clock, and claims them again with the next
record. A script that has given only untimed or old records closes its stream as before.

The audit then still saw one late record. After 200 ms with no input, `write` waited for its verdicts and read no more, so in an outage its next line
lay unread while the seal passed it. That wait now has a thread of its own.

The simulator found that a script which woke in one group held that seal for a grace, awaiting word of moves in the groups where it still rested. Those no longer count.

**Tests.** `IdleScript.*`, `test_an_idle_scripts_record_is_saved_through_an_outage`, `test_a_line_that_comes_while_an_earlier_one_waits_is_saved`, and the simulator's idle scripts.

**Cost.** An idle script that gives times sends 40 empty batches a second, counts among a group's 256 writers, and keeps pictures `lateness` behind.

**Found afterwards,** by a tester. What a script had given was noted for each group, and did not go with a sensor that moved. So in the new group one old
record ended the wait for it. It now does. Test: `AScriptsRecentTimes.AreWaitedForAfterAMoveAndAnOldRecord`.

**What cannot be mended.** Beside rising sensors, the present is stable within milliseconds. A record that is timed before its script has
started is then past a stable instant, and must be `late`. To save it, every picture would have to wait the `lateness` for a writer that may never come.
Its error now says so, and no longer advises a longer `lateness`.

The same holds for the first recent record of a script that has sent only old ones. In both cases there are two runs that are alike until the record comes: in
one it comes, and in the other never. In the second, P12 or the 10 ms demands that the present be answered at once: `gateway` raises `lateness` past 10 ms, so only sealing early meets that. So it is answered in the first too, and P7 then forbids the record.

| Option | Why not |
|---|---|
| A gateway waits `lateness` for each sensor of its group that has no writer | One sensor that was only ever named, or is written without times, would delay every picture for good. |
| A group waits `lateness` once any script has given it a recent time | One such line would do the same, with no way back, and a new sensor's first record would still be `late`. |
| A script's stream lingers after it ends | That helps only a script that follows another within the time, and each delays pictures for that long. |

A script that is kept open has the wait, for just as long as it is wanted.
