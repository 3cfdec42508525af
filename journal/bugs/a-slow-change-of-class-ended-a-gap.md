# A slow change of class ended the gap of a relay whose gateway was away

**Who found it.** An independent test of [an earlier fix](a-script-ended-a-dead-gateways-gap.md).

**How it showed.** With the old group paused for 0.7 s at a time, `sensors --move-to-class` ended the gap in 2 runs of 8.

**Cause.** The command's script learnt that the sensor was still absent only with the sensor itself, which it hands to the new stream once the note of the move is acked. If the ack did not come, it finished that stream and named nobody. The note had taken effect all the same.

**Fix.** The new stream is told before the note is written. If the note never takes effect, that silence is harmless: one counts only while the moves put the sensor in its group.

Such a harmless silence had done harm in one place. A script that moved a sensor back into that group began it again, although it had saved records. It now goes by what it has saved, for every sensor that it holds.

**Not taken.** Waiting for the ack. The old group may be away for good, and a script must end.

**Tests.** `ScriptWhileTheGatewayIsAway.DoesSoEvenIfItHearsNoAckOfTheMove` fails every time without the fix. `LeavesNoSilenceOfASavedSensorInTheGroupThatItReturnsTo` has the second case. The system test that was expected to fail is now `test_a_gap_outlasts_a_change_of_class_out_of_a_slow_group`.
The finder's script passes, but it also passed once without the fix.

**Cost.** None.
