# A move overtook a backlog whose gap a file had filled

**How it showed.** A gateway was cut off, `import --amend` filled its gap, and one of its sensors was given to another group. On its return the gateway made the move at once, and logged its backlog in the new group.
The file's rows were in the old one, so `--with-late` showed both.

**Who found it.** A reading of the code, as what [an earlier fix](a-row-stayed-beside-a-corrected-record.md) left.

**Fix.** A gateway begins no move out of a group until it has logged the late records that it had before its present stream there.

**Test.** `ABacklog.IsLoggedInTheGroupThatItsSensorWasIn`.

**Cost.** After an outage, `rebalance` waits for that backlog.

**A bug of the fix.** A tester set `correction_max` to ten minutes. A tracked clock's backlog waits twice that long, and so did every move. With one of over a second, moves do not wait (`ThatWaitsOutALargeCorrectionHoldsNoMoveUp`).

**What is left.** That case. And another writer may make the move while the backlog is away, such as the other of a pair. The rows and their rivals are then in two groups, and that entry says why neither can be brought to the other.
