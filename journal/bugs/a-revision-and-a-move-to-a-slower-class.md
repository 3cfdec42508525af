# A revision, and a move to a slower class

**How it showed.** A sensor moved to a class with a lateness of 4 s, and at once had an old record rejected. A read at a revision from before the move, which had been final, gained that record. A feed of either class alone missed such records, 17 in a row in two runs. 0.8.0 has it too, for a read by name.

**Cause.** An entry's logging stamp is the greatest seal or stamp of its stream, and that trails the clock by the group's lateness. So the slow group logged the record at a revision before the move, which the quick group had already made final.

**Fix.** L6: every stream of the writer in the new group is first taken past the move. A side stream seals there. A live stream cannot, so its next batch states a greatest stamp just past the move, which replicas have always counted in the logging stamp. They used to refuse a batch that overstates it, so this needs the level of 0.10. A restore encodes some batches again, and keeps that stamp.

| Other option | Why not |
|---|---|
| The gateway keeps each rejection until its seal has passed the move. | The verdict would wait a whole lateness, which may be minutes. Six places reject records, and a script that is full of them seals no more. |
| Replicas raise the stamp at the note of an arrival. | Stored notes would change old revisions, and a later writer's stream has no such note. |
| The reader leaves the new group out at revisions before the move. | A read of every sensor asks every group. |

**Test.** `LateRecordAfterAMoveToASlowerClass.JoinsNoRevisionThatWasFinal`, for a script and a gateway, and for the mover and a later writer. `Backups.ARestoredBatchKeepsALoggingStampThatWasRaised`.
