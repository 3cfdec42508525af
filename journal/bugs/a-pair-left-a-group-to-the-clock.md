# A pair left a group to the clock, and on-time records were late

The simulator's sweep found these, in about one run in 10,000. The records were in the late log.

## The writer stopped cleanly

**How it showed.** The writer was told to stop while the standby's requests were being lost. The clock stream sealed 7 ms before the standby had the group.

**Cause.** It closed its stream, and nothing then held the frontier for the other.

**Fix.** One of a pair that has sensors in a group leaves its stream open when it ends, as if it had died.

**Test.** `OneOfAPair.FinishesWhileTheOthersRequestsAreLost`.

**Cost.** The other takes over after its usual wait, and not at once. When the last of a pair stops, pictures wait for a grace.

## The writer died after a move

**How it showed.** The writer moved a sensor, and the old group went down before the standby had read the note. The writer then died. Its stream in the new group closed after
its grace, since the standby had never asked for that one.

**Cause.** A lone gateway visits every group that its sensors have been in. A pair did not, because a standby with a stream there would keep the writer from moving a sensor in.

**Fix.** Each of a pair polls those groups, and stands by in one once the other has a stream with a sensor there. If it takes over, it holds the floor until it knows where its sensors are,
and then lets go unless it has one there.

**Tests.** `OneOfAPair.DiesAfterAMoveThatTheOtherCannotLearnOf`, and `ThatHasTakenTheNewGroupLetsTheOtherMakeTheMove` for the risk.

**Cost.** 50 polls a second to each replica of such a group, and perhaps two more terms when the last sensor leaves one.

**Considered.** Standing by wherever the other has any stream. The two would then take turns for ever in a group that both only visit.

## The writer made way after its move had ended

**How it showed.** Just after an outage the standby took a group over, without a sensor that had moved there a moment before. A second slot claimed that above an on-time record.

**Cause.** A writer whose note is long unacked falls silent in the new group, so that the other can take over. Its note was acked a millisecond later, and the silence went on.

**Fix.** The silence ends when the sensor arrives. It costs nothing. Test: `OneOfAPair.StopsMakingWayOnceTheMoveHasEnded`.

## One that was the simulator's

It took a tracked clock's correction to be in the stream after 24 records, although the group had been down for all of them. A gateway that restarts then has to measure it again.
The simulator now waits until the last of those records is in a log.
