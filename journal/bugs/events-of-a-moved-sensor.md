# Events of a moved sensor

**How it showed.** After a move and a move back, `range` had three changes of a breaker and `events` two. After one move, an amended trip never ended in `--with-late`.

**Cause.** A group leaves out records that change nothing among its own. A move was one interruption at its instant, but the old group usually has records
past that, which used it up. Late records interrupted only their own group's saved ones, though amendments go to the first group.

**Fix.** The reader first asks each group for its picture at the span's end, in the read's view. That shows exactly which groups have records of a sensor in the span.
A sensor that has them in two is asked for whole, as a second part for the same group, so nodes of the last release serve it too. The search for a last good value does the same.

**Tests.** `test_moved_sensor_reads.py`, and `test_reads_against_a_model.py`, which draws moves, amendments and late records.

**Cost.** One more picture for each scan. A span that has a sensor's move, or its late records in another group, reads all of that sensor's records.

**Not taken.** Dropping the thresholds of any group with a moved sensor would slow every read after a rebalance, for ever. Finer interruptions at the node
would rest on a bound for how far two groups' records overlap, and we could not prove one.
