# A killed script's successor waited in a sensor's former group

**How it showed.** A script was killed just after it had moved a sensor, and was run again. That sensor's on-time records were `late` for 400 ms longer than the grace explains (seed 642005574, with faults of both kinds).

**Who found it.** The simulator's sweep.

| At, in ms | In that run |
|---|---|
| 78 | The script moves the sensor from group 1 to group 0. |
| 89 | It is killed, with a stream in each and a grace of 500 ms. Its successor starts at 92, and waits in group 1 for those sensors. |
| 242 | Two nodes restart. Group 1 has its next term only at 479, which starts the grace again there. |
| 610 | Group 0 closes the killed run's stream. Another writer then seals up to the present. |
| 980 | Group 1 closes it too. The successor reads of the move, and opens a stream in group 0, with a floor of 930. |

**Cause.** A new writer follows a sensor's notes from its first group, and a script has no stream in the later ones until it gets there. So nothing holds their frontiers while the first is out.

**A wrong guess.** 0.5.0 passes that seed, so we suspected the new guard for [a sensor that is followed back](a-sensor-was-followed-back-too-late.md). But the test below fails in the same way on 0.5.0.

**Not fixed.** The records are in the late log, and no picture is wrong. It is akin to [a first record in an outage](a-first-record-in-an-outage.md). This option was weighed, and not built:
a script could open a stream in each of a sensor's groups as a gateway does, and guard its floor while the sensor has a rival. But a second writer of a live sensor would then stall those groups,
each short script would cost a term in each, and an outage of a former group would stop reads of the present one.

**Test.** `KilledScriptsSuccessor.SavesAMovedSensorsRecordsThroughAnOutageOfItsFormerGroup`, which is expected to fail. The same history with no move passes.
