# Of two late records with one key, the store kept the second

**How it showed.** A gateway with a slot had a late record queued, and was given its key again with other values. It logged the second, and called the first a `conflict`.

**Who found it.** A reading of the code, after a tester had found the same in scripts.

**Cause.** A trickle of late records is logged at the door, ahead of the late lane's queue, whose keys are not known until it is read.
And a record that waits for the frontier to pass it was put aside, and then to the back of that queue.

**Fix.** A record passes that queue only if its time is later than any in it. None passes one of its time that is put aside, and those return to the front.

**Test.** `ARetryOfALateRecord.DoesNotPassAGatewaysFloodThatHasIt`, `.DoesNotPassOneThatWaitsForTheFrontier`.

**Cost.** While a backlog drains, a record that is as old as it waits behind it for its verdict.

**A third way.** After an outage, a parcel that was wholly beneath the floor went to the late lane unread, past one that stayed for its untimed records. A retry could pass its first attempt so (`.DoesNotPassItInAGatewaysBacklog`).
That test passed at first, with too short a backlog. Keeping a gateway's parcels in order, as a script's are, would have the present wait for the whole outage to be read (P12). Holding the late lane
until the backlog is read could stop an effect there from learning of its cause. Neither was built.

The first objection was wrong: keeping a parcel's place does not mean reading it. Parcels now keep their order, and each that is beneath the floor goes to the late lane, unread, as it comes to the front.
The present waits for the same parcels as before. The cost is that the others count against the buffer, and wait for their verdicts, until those ahead of them are judged.

**Limit.** A retry with a later time can still be judged first, as one that is on time must be (P12). The key has one verdict and one record all the same.

**A fault in that.** At first the floor stayed in force for later parcels too, so a script's backlog of old rows was gone at once after an outage, and its seal leapt. Readings that its caller had kept meanwhile
were then `late` in six runs of six, against one of six before. A tester found it, and we both blamed [another change](a-full-script-held-every-picture.md), until undoing that did not help.
A script's backlog is now read as before (`BackfillingScript.SavesARecordThatItsCallerKeptInAnOutage`).
