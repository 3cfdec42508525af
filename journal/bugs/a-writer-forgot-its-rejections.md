# A writer forgot two kinds of rejection, and reads stalled

**How it showed.** Ten minutes of `long-run.toml --groups 15` refused 350 reads, nearly all just after a gateway's kill of 200 ms. Drawn scenario 310159,
in which two sensors' clocks jump 2 s ahead, stalled for 44 to 334 ms of 34 in five runs of five. Both were found by running the benchmark.

**Cause.** An effect holds its seal until it knows its cause's verdict. The cause's writer remembers verdicts, and any other is sought in the log, which took 50 to 240 ms.
A trace of each question showed two kinds that it did not remember.

- A batch lists its rejections after all that it saves. An effect that was rejected ahead of a long line so seemed hundreds of records out of order, and the limit was 64.
  That needs uneven stamps, as a tracked clock gives, and a kill leaves many such lines.
- A `future` record was left out, since stamps tell what is old enough to forget.

**Fix.** A rejected effect may be 8,192 records out of order. A `future` record is remembered under its batch's seal.
With [a quicker restart](the-benchmark-under-overload.md), a kill stalls reads for 265 ms and not 500 to 700. That scenario stalls for 6 ms.

**Tests.** `CatchingUp.TheWriterRemembersAnEffectThatItRejectedAheadOfALongLine` and `TheWriterRemembersARecordFromTheFuture`.

**Cost.** None that we could measure.

**Wrong guess.** The refusals said that a group could not keep up with the reads, so we profiled the pictures that had queued. They were cheap.
