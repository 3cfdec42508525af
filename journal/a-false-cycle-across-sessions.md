# Effects were rejected for a cycle that only a gateway's own order made

**How it showed.** The simulator's sweep, with chains, moves and takeovers at once: effects were `cause_rejected` as a cycle, though no record named a later one.

**Cause.** A sensor's records wait in one line. Within a session the line is kept by number, but between sessions only by when each joined it, and a record that has been
through a look-up, a move or a takeover joins late. It then waited behind a later effect that waited, through others, for it. We did not trace which of those ways the seed took.

**Fix.** When a writer is asked about a record that waits behind an effect of another count, it moves that record and its count's earlier ones to the front, if all are older than that effect.
The front only gets older so, which rules out going round.

**Test.** `Causes.OneOfAnEarlierSessionPassesItsEffect`.

**Cost.** One pass over the line for each such question.
