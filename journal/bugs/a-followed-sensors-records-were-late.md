# A moved sensor's on-time records were late while a former group was out

**How it showed.** A new writer follows a sensor's notes from its first group. If that group, or any other on the way, was out, nothing held the frontier
of the group that the sensor was really in, and the records of the outage were `late` (P10). [A killed script's successor](a-successor-waited-in-a-sensors-former-group.md)
showed it first. New tests showed that it needs no killed script: any script that starts in such an outage has it, and so has a running gateway that takes the sensor on.

**Cause.** There were two. A script opened no stream in a group until it had followed the sensor there, and a gateway guarded only a stream that had just opened.
And a stream keeps its claim on a sensor that it has moved, so a successor waited out the dead writer's grace only to read a note that could never change.

| Option | Result |
|---|---|
| Record finished moves in the catalogue, and start at the last | Not built. A writer reports once a second, and the seed's script died 11 ms after its move. It would also make the directory a party to every move. |
| Read the note without the claim, as a standby does | It saves the successor if the former group answers once. It does nothing for a writer that starts in the outage. |
| Guard the later groups' seals until the sensor is found | Alone, it would let a second writer of a live sensor stall those groups for a grace, which is why it was turned down before. |
| Both | Chosen. With a rival, the guard lasts only until the tail has been read, which is one round trip. |

**Found by a later try.** A script that had written only untimed records to another sensor of the later group went idle there, and closed the stream that had the guard.
Every record of the outage was `late` again. A guard, or a visit, now keeps a stream open whatever else the writer has in that group (`test_followed_sensors.py`).

**Tests.** `FollowedSensor.*` and `KilledScriptsSuccessor.SavesAMovedSensorsRecordsThroughAnOutageOfItsFormerGroup`.

**Cost.** A script that writes a moved sensor costs one more term in each of that sensor's later groups. While such a writer waits for a former group, the later groups'
frontiers wait too. A whole picture waits for that group in any case.
