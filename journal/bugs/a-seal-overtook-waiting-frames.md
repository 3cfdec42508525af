# A seal overtook the frames that had waited for their sensors

**How it showed.** A gateway was stopped and started during an outage. Most of its PMUs then had all that it heard until the cluster's return in the late log, though the frontier had waited.

**Who found it.** A tester.

**Cause.** Frames with no sensor wait on their routes, and the feed meanwhile told the gateway that it had offered all that had come. That word could not be taken back. Once the sensors were taken on,
their queues were offered one by one over many turns, and the first seal passed all but the first few. After a kill the copy of the catalogue gave the frames their sensors at once.

**Fix.** From just before a sensor is taken on, the feed goes back to the arrival of its first waiting frame, and the gateway lets a source's `offered_through` fall.

**Tests.** `test_no_seal_overtakes_the_frames_that_waited_after_a_restart`, `Routes.WaitingRecordsCountFromJustBeforeTheirSensorIsTakenOn`.

**Cost.** None: the seal already stood while such queues were offered, but at the wrong instant.

Such a gateway [still needed the directory](a-stopped-gateway-needed-the-directory.md).
