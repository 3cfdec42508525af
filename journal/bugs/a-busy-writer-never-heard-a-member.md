# A busy writer got no acks while it could not hear one member

**How it showed.** The simulator's sweep, with faults on one node only and many moves: a move never ended, and the new group's seal stood still.
The move was only the witness. The writer had no ack at all, and so gave no verdict, while its group delivered every batch.

**Cause.** One replica's link with the writer was cut or clogged. It kept up from its peers, so nobody evicted it, and an ack needed its row.
A replica passes on its peers' rows when it is polled, but a writer polled only those that made no progress. With a batch every few milliseconds, that was only the one that it could not hear.

**Fix.** Once a writer has had no ack for 15 ms, a replica's progress no longer puts off its poll.

**Test.** The story `busy-writer-never-hears-a-member`. The older `writer-misses-a-members-row` sends one batch, and so never met this.

**Cost.** While acks stop, each replica is polled every 15 ms. Through such a cut, verdicts come up to 30 ms late.

**Wrong guess.** Both seeds moved a sensor back to a group that it had left, so we first read the moves.
