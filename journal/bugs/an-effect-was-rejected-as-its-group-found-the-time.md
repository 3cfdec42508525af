# Effects were rejected as a restarted group found the time

**How it showed.** Effects were `cause_rejected`, and their causes were saved 70 ms later by a script that had had them all along (seed 642005275, with faults of both kinds). 0.5.0 fails that seed too.

**Who found it.** The simulator's sweep.

**Cause.** All three nodes had restarted. Each had heard a client that seemed 300 to 500 ms slow, so by C2 the group had no ceiling for 2 s. A killed script's successor had opened a stream meanwhile,
with no sensor, since the killed run still had those. It claims them only once the replicas have confirmed its clock.

A replica waits for such a stream, for its grace, if its seal is behind the time of the question. But with no ceiling that time was the beginning of time, and the grace ran on.
So as soon as one replica had the time and batches were delivered, the causes seemed to have no writer.

**Fix.** A replica with no ceiling counts as in an outage, and dates the question when it gets one.

**Test.** `UnconfirmedClock.KeepsNoCauseFromAnothersEffect`. It passed without the fix until it had a killed script, since a new script's first request names its sensors.

**Cost.** After such a start, an effect whose cause has no writer may wait a grace more, but only beside a stream with no sensor that holds the frontier anyway.
