# Effects were rejected for a cycle that only a gateway's own order made

**How it showed.** The simulator's sweep, with chains, moves and takeovers at once: effects were `cause_rejected` as a cycle, though no record named a later one.

**Cause.** A sensor's records wait in one line. Within a session the line is kept by number, but between sessions only by when each joined it, and a record that has been
through a spool, a look-up or a move can join late. It then waited behind a later effect that waited, through others, for it.

**Fix.** When a writer is asked about a record that waits behind an effect of another count, it moves that record and its count's earlier ones to the front, if all are older than that effect.
A key that waits twice is as old as its first attempt, which a second seed showed.

**Tests.** `Causes.OneOfAnEarlierSessionPassesItsEffect`, `Causes.OneWithNoTimePassesItsEffectThoughItsRetryIsLater`.

**Wrong guess.** That automatic keys lost their place in the late lane. They never go there; it was a stopping gateway's spool that had them out of order.

**Cost.** One pass over the line for each such question.

**What the fix broke.** At first "older" went by the records' times alone. A record with a fast clock was then passed by later ones that waited for it, which made a false cycle of its own. So a record passes
only if it also came no later, and never in an archive, whose times follow no order (`Causes.OneThatCameLaterPassesNoEffectWhateverItsTime`).
