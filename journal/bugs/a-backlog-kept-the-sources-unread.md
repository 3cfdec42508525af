# A backlog kept the sources unread, and a kill lost seconds

**How it showed.** `long-run.toml --groups 13`, with an outage of 9 s, left 790,674 records with no verdict after three kills of gateways. A kill may lose only 200 ms.

**Who found it.** The benchmark's checker.

**Cause.** In each turn a gateway read its sources once, and replayed 4,096 records for each of its groups. With its thread full, the sources got too small a share, and fell up to 6 s behind.
What is unread is in no spool, so the kill lost it. The span was reported. A device's socket could have overflowed too.

**Fix.** While a source has more to offer and is over 20 ms behind, the backlogs get one turn in 20 ms, unless the buffer is full. In the same run the sources then trailed by about 25 ms, and by 275 at the worst.

**Tests.** `CatchingUpFromASpool.ASourceThatIsBehindIsReadFirst`, and `ASourceThatIsAlwaysBehindDoesNotStopTheBacklog`.

**Cost.** A gateway that cannot even read its input as fast as it comes saves little until that falls, or its spool and buffer are full.

**A bug that the fix made likelier.** One run of `overload.toml` then had a stream closed, and 7.9 million records late. That run was not traced. In others, a gateway's longest turn had grown from 250 to 370 ms on a slow host, and
samples found it in the spool's encoding: one review took up to 64 MB that a slow disk had left. A review now stops at 4 MB of a backlog, and goes on in the next turn (`AHeapOfRecordsIsSpooledOverSeveralTurns`).
