# Another writer sealed past a first record in an outage

**How it showed.** A script began a sensor while that sensor's group was out. If the group had another writer, the script's on-time records were `late` (P10).
[An earlier fix](a-first-record-in-an-outage.md) had covered only the clock stream.

**Cause.** A new stream's floor is the least seal that the replicas hold. The other writer goes on sealing through an outage. A replica that stayed up stored those batches
as they came, and one that woke stored them all in a millisecond, before any term could open the script's stream.

**Fix.** D11. A replica that hears no majority stores only 20 ms past what is delivered, and after an outage of 250 ms or more it stores no such batch for 40 ms.
The earlier entry turned this down for two reasons, and each has an answer.

| Objection | Answer |
|---|---|
| A lone replica cannot tell its peers' outage from a cut between them, through which it still delivers. | It need not. What is delivered through the writer's relay moves the window on. |
| Each stall of 20 ms would cost 40 more, so an overload would feed itself. | The wait follows only an outage of 250 ms, so it adds a sixth at most. |

The rule only delays a batch, as the network may, so the models cover it as they are.

**Tests.** `FirstRecordInAnOutage.IsNotPassedByAnotherWriter`, and `test_first_records.py` on real processes. With 0.6.0 that fails when all three nodes are paused and when two are killed.

**Cost.** A group answers 40 ms later after it restarts or has been out for long. While all three replicas are cut from each other, a stream advances 20 ms for each round trip.

**What no rule can do.** A group cannot know of a writer that it has not heard, so any wait ends too soon for some writer (`IsLoggedAsLateIfItsWriterStaysUnheard`).
The records are also still `late` after an outage shorter than 250 ms, and in the first 350 ms of one in which two nodes fall silent without closing their connections.
A new sensor's records in an outage of the directory stay `late` too: the sensor has no group yet, so [only stopping every picture would save them](a-new-sensors-record-was-late.md).
