# A restart reordered a line (fixed in part)

**Who found it.** An independent test of the gateway.

**How it showed.** Records waited behind effects in an outage, and a key was sent twice with different values. After a clean restart the second was saved, and the first was the `conflict`.

**Cause.** The lines are spooled one after another, in entries of a fixed size, and a later run orders the entries by their earliest arrivals. An entry with the end of one line and the start of the next came before the middle of the first.

**Fix.** No entry claims a later arrival than one that was packed after it.

**Cost.** None.

**What remains.** The first case still shows, in two runs of four, so that was not its only cause. A batch that takes up a record which has waited is dated by that one, and so goes before earlier batches.
A whole fix needs each record's own order of arrival in the spool. Neither record has had a verdict, so no answer changes. `BatchesInTheSpool.KeepTheirOrderThroughARestart` is expected to fail.

**Test.** `LinesInTheSpool.KeepTheirOrderThroughARestart`.
