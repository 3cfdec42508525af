# Of two late records with one key, the store kept the second

**How it showed.** A gateway with a slot had a late record queued, and was given its key again with other values. It logged the second, and called the first a `conflict`.

**Who found it.** A reading of the code, after a tester had found the same in scripts.

**Cause.** A trickle of late records is logged at the door, ahead of the late lane's queue, whose keys are not known until it is read.

**Fix.** A record passes that queue only if its time is later than any in it.

**Test.** `ARetryOfALateRecord.DoesNotPassAGatewaysFloodThatHasIt`.

**Cost.** While a backlog drains, a record that is as old as it waits behind it for its verdict.

**Left.** A late record that another writer's seal keeps from being logged is put aside, and a retry can pass it there (`.DoesNotPassOneThatWaitsForTheFrontier`).
