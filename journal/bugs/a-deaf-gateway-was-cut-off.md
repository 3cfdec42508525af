# A gateway that could not hear had on-time records rejected

**How it showed.** A gateway heard nothing for 1.2 s, while its batches still arrived. Its stream was closed, and 150,000 to
268,000 on-time records were `late`.

**Cause.** With 8 MB unacked it judged no more, so its seal stood, and a grace later the replicas rightly closed a deaf stream
that held the frontier. We first blamed the pacer, which slows with each unacked batch, but that costs only milliseconds.

**Fix.** While it hears no replica of a group, a gateway goes on for as long as three quarters of its buffer are free. A first fix
stopped at 64 MB, and left the limit of 512 unacked batches, which the lightest load reached in four seconds. Now it may have 2,048,
and after 256 it cuts only four in a grace, so they last for nearly four minutes.

**Tests.** `Pressure.ADeafGatewayGoesOnWritingPastItsUsualLimit`, `AGatewayThatIsDeafForManySecondsHasNothingRejected`,
`AGatewayThatIsDeafForMinutesHoldsTheFrontierForLessThanItsGrace` and `ADeafGatewayLeavesMostOfItsBufferToWhatCanBeSpooled`.

**What failed.** Letting a gateway with a spool go on in the same way broke `Outage.AStorageOutageMakesNothingLateAndTakesLittleMemory`, since to it
an outage is deafness too. It [now lets its batches leave memory](a-deaf-gateway-with-a-spool-stopped.md). One whose effect has waited a grace stops.

**Cost.** A group that is down cannot be told from one that is not heard, so an outage takes up to a quarter of `buffer_bytes` more.
After two seconds of deafness, pictures come up to a quarter of the grace later.

**What remains.** A deafness that outlasts that memory ends as an outage of the gateway does, and no rule could prevent it. A writer
must keep each batch until it hears of its delivery, so it has to stop at some point, and the frontier cannot then wait for ever.
Many more batches were no way out: each costs memory that is not counted, and time in every review of the spool.
