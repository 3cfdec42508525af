# A gateway that could not hear had on-time records rejected

**How it showed.** A gateway heard nothing for 1.2 s, while its batches still arrived. Its stream was closed, and 150,000 to
268,000 on-time records were `late`.

**Cause.** With 8 MB unacked it judged no more, so its seal stood, and a grace later the replicas rightly closed a deaf stream
that held the frontier. We first blamed the pacer, which slows with each unacked batch, but that costs only milliseconds.

**Fix.** While it hears no replica of a group, a gateway goes on to 64 MB unacked there, as long as three quarters of its
buffer are free. That is two seconds at a group's full load.

**Tests.** `Pressure.ADeafGatewayGoesOnWritingPastItsUsualLimit`, and `Pressure.ADeafGatewayLeavesMostOfItsBufferToWhatCanBeSpooled`.

**Cost.** A group that is down cannot be told from one that is not heard, so an outage takes up to a quarter of `buffer_bytes` more.

**What remains.** A longer deafness still ends as an outage of the gateway does. A writer must keep each batch until it hears
of its delivery, so with bounded memory it has to stop at some point, and the frontier cannot then wait for ever.
