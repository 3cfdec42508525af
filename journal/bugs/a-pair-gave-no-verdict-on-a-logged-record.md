# Neither of a pair gave a verdict on a record that was logged

**How it showed.** Drawn scenarios 6200, 420014 and 420046 ended with hundreds of late records that had no verdict, after a kill of the gateway that had logged them.

**Who found it.** The benchmark's checker.

**Causes.** One of a pair tells of `late` only once no entry of the other's can stand before its own, which may take a grace. Records that waited for that were in no spool.
And a successor that stands by took its spool's records for overheard ones, which it drops once their keys have verdicts.

**Wrong guess.** That the second was all. With only that mended, the test's successor had nothing to tell of.

**Fix.** Such records are spooled like any that have waited 100 ms, and a standby gives the verdicts of what its spool held.

**Test.** `LateRecordsOfAPair.GetTheirVerdictsFromASuccessorThatStandsBy`.

**Cost.** With a `lateness` of over 100 ms, a pair writes its late records to its spool. After a restart a standby looks its spool's records up twice, and tells of those that the other has saved too, as repeats.
A verdict comes with its whole record, which [can flood a link](each-of-a-pair-heard-one-frame-of-a-time.md). So it does that only for a group's last 65,536, and `gateway`, which counts no repeat, not at all.
