# A former self pushed its successor out

**How it showed.** A replaced gateway, cut off from its group, learnt of a move and opened a stream in the new group. Its successor
stopped for good, and answered 1,999 of 2,000 records `unknown`.

**Cause.** A gateway's first stream in each group could push another aside, so each group decided alone who was the later.

**Fix.** A run has a number: its start by its clock, raised above any that it hears of before its first stream opens. Streams carry it.
A later run pushes an earlier aside in any group, at any time. An earlier one waits for a whole grace of silence.
The simulator then showed it holding the frontier of a group that its successor had left. So it stops wherever it sees a later run's seal from after its own start.

**Tests.** `FormerSelf.*`, and the simulator's former run.

**Cost.** A last field in `Open` and `Stream`. Beside a gateway or a replica of the last release there is no number, and the old rule holds.
