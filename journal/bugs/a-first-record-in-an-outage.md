# A writer's first records of a sensor were late after an outage

**How it showed.** A running script began a sensor while that sensor's group was out, or began a new sensor while the directory was.
All those records but the last `lateness` were `late`, and the error advised a longer `lateness`. A tester found it.

**Cause.** Only a stream holds the frontier, and this writer had none for the sensor. When the group came back, the clock stream or another writer
sealed the whole outage within a millisecond, before the writer had asked again.

**Fix.** For 40 ms after an outage a replica does not raise the clock stream of its own accord. The error names this cause too.

**Test.** `FirstRecordInAnOutage.IsNotPassedByTheClock`.

**Cost.** After an outage or a term of over 20 ms, a group with no writer answers up to 40 ms later.

**What remains.** The records are still `late`, and in the late log, if the group has another writer
(`FirstRecordInAnOutage.IsNotPassedByAnotherWriter`), or if the sensor is new (`test_a_line_of_a_new_sensor_is_saved_through_an_outage`).
So are those of an outage's first 350 ms if one replica stayed up, and all if the writer takes over 40 ms to connect again. None of these options was built:

| Option | Why not |
|---|---|
| The other writers stop sealing while they get no acks | A writer cannot tell an outage from its own deafness, in which it must go on sealing or lose its stream. |
| Replicas store no batch until they have heard the writers | One that stays up cannot tell its peers' outage from a cut between them, through which it still delivers. And each stall of 20 ms would cost every group 40 more, which is how an overload feeds itself. |
| The other writers stop sealing only while they hear a replica, and get no acks | It does nothing when all three are paused or down, and costs each stall the same 40 ms. |
| A floor beneath what a lone replica has stored | A replica that did not report may have served that far (T4). |
| A script opens a stream in every group, in case | Each short script would cost a term in every group, and each killed one would stall them all. |
| A line that awaits its registration holds the seal | An outage of the directory alone would then stop all reads. And the sensor may be placed in a group where the script has no stream. |

A writer that names its sensors, and takes them on before it needs them, has the promise whole.

A tester's record of on-time records that were `late` on starved cores proved to be this fault. One script had started in an outage. The other had been paused past its grace, and woke as one began, so it had no stream either.
