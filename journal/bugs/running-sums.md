# A writer that sent each replica another batch made their answers differ

**How it showed.** Rows counted batches, so three different ones under one number were delivered. [Earlier attempts](a-writer-that-sends-two-batches.md) had replicas agree before they stored a batch, which costs a hop.

**The choice.** Store first, and compare afterwards (W1 to W5). A running sum of the batches' own checksums costs a hash of 16 bytes for each batch and 8 bytes in each entry of a row. It adds no message, and never reads a body.
The earlier entry had three objections to that.

| Objection | Answer |
|---|---|
| Two rows are seldom at one count | A replica compares a row with its own log, which has a sum for every count. It is enough that a majority matches, since only a term can undo what a majority holds. |
| Readers have no batches | A reply has the sum of its instant, which is the same on every sound replica whatever else each holds. |
| A term that hears two versions cannot choose | It waits for the third replica, or for the operator. That is a stall, and no wrong answer. |

**Wrong guesses.** We first had a replica drop its wrong batches only after a commit. A config that one replica has accepted can then be one that the other two can never hold. Dropping everything undelivered on an Install
loses a delivered batch instead, as the model shows. So the config names the first void batch by its sum. And a replica's own log may not count towards the majority unless its row does, since it may have stored a batch after its report.
The simulator then found a frontier past the count of delivered batches, after a base was copied. One seed of 500 with a splitting writer found a term that waited for good: a laggard's
wrong version ended beneath another replica's report, and so seemed to agree with it. What is delivered now settles all beneath it.

**Upgrades.** A writer of 0.6.0 relays rows without their sums. The tag covers the sums, so a replica puts in its own and checks the tag. Once a term has a row from a node of 0.6.0, its rows go without sums.

**What is left.** The checksum does not withstand a sought collision. A split stream together with a disk put back from an old copy is not covered. The model has no restarts, and the simulator's writers never split a stream; `SplitAmongFaults` does, among pauses, losses and restarts.

**Tests.** `SplitStream.*`, `SplitAmongFaults.*`, `test_replicas_agree_whatever_a_writer_sends_each`, and `model/split.pml`.

**Found by a later try.** A group that waited on a split could not be recovered. Two of its replicas were verified, so `recover` said that no group was waiting, and `status` blamed the writer's clock.
A replica's status now marks the stream, and both commands go by that. After a restart only a proposer knows of the split, so it remembers the streams that it could not settle (`test_split_recovery.py`).
