# A handed record waited for a record of another sensor

**Who found it.** A sweep of the simulator's seeds: `--lost-site --seed 30454`. The lost site played no part.

**How it showed.** A record with no time reached only the standby of a pair, and never got a verdict. The standby handed it to the writer ten times a second, and its sensor's later such records queued behind it.

**Cause.** Each handed record names the one that was handed before it in its count, so that the writer judges them in order. The standby compared the two keys' sessions, but not their sensors. The writer looked that number up in the record's own sensor, which had not got so far. This lasted as long as the other sensor had a record handed over every second.

**Fix.** The record before must be of the same sensor. The other callers of `is_of_one_count` were read, and each compares keys of one sensor.

**Test.** `HandedRecords.WaitForNoneOfAnotherSensor`.

**Cost.** None.
