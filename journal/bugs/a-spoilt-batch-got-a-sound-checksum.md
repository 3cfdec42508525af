# A batch that was spoilt in memory got a sound checksum in its block

**Who found it.** A review of [rewriting from memory](../rewriting-from-memory.md), which had traded this for CPU.

**How it showed.** A bit that flipped while a batch waited in memory went into that replica's block and digest. The log's sound copy was then deleted.

**Fix.** Each change of the base first checks the batches that are in memory. One that fails is read from the log.

**Cost.** One more checksum of each batch, on the upkeep thread. That journal's profile had about 8 ns a record for it, for three copies. It was not timed again.

**Test.** `SpoiltMemory.GivesWayToTheLogWhenABatchIsRewritten`.

**Left.** The scrubber still reads only a sample of a busy group's new blocks at once, and the rest in its next pass.
