# The pictures that queued during a grace came last

**How it showed.** A gateway was killed under 300 reads a second. The frontier moved on after 550 ms, and the slowest answer took 770.

**Who found it.** The benchmark's checker.

**Cause.** Reads that the frontier has overtaken go two at a time, and went newest first, which suits an overload. So the one that had waited
through the whole grace then waited for all the others.

**Fix.** They go in order while the oldest is within a second of the frontier. A backlog counts as shrinking while it gets shorter.

**Test.** `GroupBehind.ForAShortWhileAnswersTheOldestFirst`. It replaces a timed run of `bench`, whose 30 ms of room no busy machine keeps.
That scenario's slowest answer took 553 to 569 ms in three runs. In a fourth, with over a hundred threads waiting for the cores, every read fell behind.

**Cost.** After a short stall, the newest of the overtaken reads is answered last. Live reads still go before them all.

**What remains.** Those pictures are still built two at a time, from the log. If that is slower than they were asked for, the later ones wait longer than the first.

## They were shed as the stall ended

**How it showed.** Ten minutes of `long-run.toml --groups 15`, with four fifths of the cores busy, refused 216 reads with nothing out, as `overloaded`.

**Cause.** Each time a group had stood for 0.8 to 1 s. The reads that had queued were stable just as their wait ended, but their backlog then did not shrink for 250 ms, and they were shed.
By the code, a replica first digests the stall's batches, on a worker that gets little of a full machine. We did not time that.

**Fix.** A backlog that has shrunk gets as long again as its oldest read had waited, from 250 ms to 1 s. One that never shrinks is shed as before.

**Test.** `GroupBehind.ShedsNothingForAsLongAgainAsItStood`.

**Cost.** After a stall, a read that is `overloaded` may hear so up to 0.75 s later.
