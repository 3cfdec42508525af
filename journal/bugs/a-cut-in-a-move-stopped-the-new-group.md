# A cut in a move stopped the new group

**Who found it.** A review of moves; an independent test of stalls then showed it on real processes.

**How it showed.** A lone gateway lost its links to a sensor's old group just as it had sent the note of the move. Every picture was refused until the links came back.

**Cause.** The new group's seal stays at the move's instant until the note is acked. The gateway went on sending batches with that seal, so it never counted as silent.

**What would not do.** A timeout. If the old group is out, and not just out of reach, a seal that goes on makes the sensor's on-time records late, against P10. The gateway hears the same silence in both cases.

**Fix.** It asks a replica of the new group, which asks the old group's replicas for their frontier. If that has gone on by more than the grace, and a further grace brings no ack, the gateway is cut off, and it lets the new seal go.
The sensor's records still wait for the note's fate. Those that the seal has passed by then are `late`, as they would have been in the old group.

**Cost.** A new kind of message, which is sent only in this fault. Nodes of 0.7.0 ignore it with a warning, so beside them the wait is as before. Pictures stall for about two grace periods, and not one.

**What remains.** If the old group is really out, the new one waits for it, even if it is of another class.

**Tests.** `CutOffInAMove.AGatewayThatHasJustNotedOneHoldsTheNewGroupOnlyForItsGrace`, and `SilenceAfterANote`, whose outage must make no record late.
