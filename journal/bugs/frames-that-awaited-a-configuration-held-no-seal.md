# Frames that awaited a configuration held no seal

**Who found it.** An independent test of devices.

**How it showed.** A PMU 80 ms away had late frames on each new connection.

**Cause.** A connection's first frames wait a round trip for a second request. That wait is the gateway's own, but it counted against the lateness.

**Fix.** Such frames hold the seal, as those that wait for a sensor do, for a round trip and 1.2 s. That is enough for one missed request.

**Cost.** Pictures wait for the answer. A device that has stopped answering holds them that long, once.

**Not taken.** The same hold for a device that sends unasked. Its configuration may take a minute.

**Tests.** `test_frames_that_wait_for_their_configuration_hold_the_seal`.
