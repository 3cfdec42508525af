# A restart reordered a line

**Who found it.** An independent test of the gateway.

**How it showed.** Records waited behind effects in an outage, and a key was sent twice with different values. After a clean restart the second was saved, and the first was the `conflict`.

**Cause.** The lines are spooled one after another, in entries of a fixed size, and a later run orders the entries by their earliest arrivals. An entry with the end of one line and the start of the next came before the middle of the first.

**Fix.** No entry claims a later arrival than one that was packed after it.

**A second cause.** The first case still showed after that, in two runs of four. A batch that took up a record which had waited was dated by that one, and so went before earlier batches. So did an entry of lines.

**Its fix.** An entry is dated only by the records that the spool lacked. The batches that are due, and all before them, are dated in order, just after the last review. Parcels that go back to a queue keep their order too.

**Not taken.** Each record's own order of arrival in the spool would change its format, and cost every spooled record.

**Cost.** A batch may be spooled up to 100 ms sooner, if a later one has a record that waited.

**A third cause.** Entries that were written again after a failure of the disk were still dated by their oldest records. A reading of the code found that, and two new tests then showed it.

**Its fix.** A rewriting takes all batches that are in memory, and dates none before the one that it follows. The lines come after the last. So a batch may be spooled 100 ms sooner there too.

**Tests.** `LinesInTheSpool`, `BatchesInTheSpool` and `FailedSpool`. The first case's script was no longer at hand.
