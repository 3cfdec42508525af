# A past picture of a class showed the older of two records

**How it showed.** Two records of a sensor came out of order across its move into a class, so the later one stayed in the old class. Pictures of the new class were right while the sensor stayed. Once it had moved again, the same instants showed the older record. The known issue named only a sensor that had come back, but one that had merely left was affected too.

**Cause.** A reader trusts a record of the class's own group unless that group lists an arrival which brought a later stamp. The group keeps one note for each sensor, so each move replaced the note of the arrival, and the reader took that silence as proof.

**Fix.** A record is trusted only if it is of the stay that the note describes. A group whose last note is of the sensor's leaving says so. Any other picture asks the other class, and waits or is refused if that is down.

**Test.** `MoveToASlowerClass.ShowsTheLatestRecordThoughAnOlderOneFollowsIt`
