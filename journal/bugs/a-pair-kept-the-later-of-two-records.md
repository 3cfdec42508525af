# A pair kept the later of two late records with one key (open)

**How it shows.** The standby is given a late record and logs it. Before it has told the verdict, the writer is given that key with other values. The writer's record is `late` and is kept, and the standby's is a `conflict`.
The key still has one record, and both gateways agree on which.

**Who found it.** The simulator's sweep (`sim --only both --seed 642020265`).

**Cause.** Of two entries, the one with the earlier stamp stands. The writer logs in its main stream, whose stamps trail those of the standby's side stream, so an entry that is made later can have the earlier stamp.

**What was tried.** No fix: it was found too late to test one.

**Test.** `LoggedByEachOfAPair.AKeyKeepsTheRecordWithTheEarlierLoggingStamp` holds it to the rule that the limits state.

**The simulator's check.** For a while it let either record stand. It now works out from the delivered batches which entry has the earlier stamp, and demands that the other record is a `conflict`.
