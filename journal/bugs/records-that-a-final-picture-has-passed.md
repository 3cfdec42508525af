# On-time records that a final picture has passed (open)

**Who found them.** Independent tests of writers, the hour of faults, and a reading of the limits.

In each case a record is `late` although it is within its lateness. Each has a twin history with no such record, which the store cannot tell from it in time, and in which a picture has been promised by then. That picture is final (P3), so the record must be rejected (P7). It is in the late log.

| Case | The twin, and what is promised there | The test that is expected to fail |
|---|---|---|
| It is timed before its script started, beside rising sensors | No script comes, and the lateness delays no answer. | `BesideRisingSensors.ARecordFromBeforeItsScriptStartedHasItsLateness` |
| It is a script's first with a time, after some with none | The script writes only results, which hold no frontier (P12). | `BesideRisingSensors.SoDoesOneThatFollowsRecordsWithNoTime` |
| Its gateway restarts, or is starved, for longer than its grace | The gateway is dead, and reads go on after the grace. | `CatchingUp.AGatewayThatIsSlowToRestartHasNoRecordLate` |
| It is timed before its sensor's move to a slower class | Nobody moves the sensor, and the instant is answered within the old lateness. | `MoveToASlowerClass.GivesItsLatenessToARecordFromJustBefore` |
| It breaks the promise of `fixed_rates` | The device keeps its rate, and its gateway sends nothing between reports. | `ManyWriters.APromptRecordIsSavedThoughItBreaksThePromise` |

## What was tried

The twin needs a reader. So we built a gateway that seals past its lateness only while a reader waits. Both tests of rising sensors then passed, and ten others of the 105 that we ran failed: with no reader the frontier trailed by the whole lateness. So would `latest` and the lag in `status`, and each lone read would need a round trip to every gateway.
One subscriber would also bring the rejections back, so a script that worked in a trial would fail in service. It was taken out.

[A new sensor's record](a-new-sensors-record-holds-what-nobody-reads.md) does get that rule, because its writer knows that a record is waiting. Nothing was built for the last three cases. A change of class now returns only once it is made, so a record that is timed after the command has the new lateness.
