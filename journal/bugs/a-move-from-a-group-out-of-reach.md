# A move out of a group that its gateway could not hear held the new group

**How it showed.** The simulator's sweep: a former run that heard nothing of its old group held another's frontier for as long as it lived.

**Cause.** From the note of a move until its ack, the new group's seal stands still. The gateway wrote that note although the old group had acked nothing for long.
In a pair, the same made the writer fall silent just after an outage, and so led to a needless takeover.

**Fix.** No move is noted while the old group has left a batch unacked for half the grace. That left a cut of up to 250 ms before the note,
so a lone gateway now also waits for a fresh ack, once the new group is ready.

**Tests.** `CutOffInAMove.AGatewayBeginsNoneFromAGroupThatItCannotHear` and `AGatewayBeginsNoneFromAGroupThatItHasOnlyJustLost`.

**Cost.** A move waits out such a spell, and takes one batch longer.

**What remained,** until [the gateway could ask around](a-cut-in-a-move-stopped-the-new-group.md). A lone gateway that loses the old group in the round trip of the note itself still holds the new group until it hears the old one
(`CutOffInAMove.AGatewayThatHasJustNotedOneHoldsTheNewGroupOnlyForItsGrace`). It cannot tell that from an outage of the old group, in which a seal that went on would make the sensor's records late.
Restarting the gateway where it can reach both ends it, and one of a pair makes way for the other.
A later note could call the move off, but a gateway that died between the two would leave its successor a move beneath the new group's seal, and so late records.
