# The two of a pair told their callers different things about one key

**How it showed.** One of a pair was told `future` and the other `late`; or a key that the standby had logged came to the writer with
other values, and was `late` and no `conflict`. After a move, the two could log one key in two groups. The simulator found the first, and a reading of the code the others.

**Cause.** A writer knows which keys it has judged, but not which its standby has logged, and the two may log at once. The late log keeps the
entry with the earlier logging stamp. Each gateway reported its own.

**Fix.** A gateway that may share a key keeps `late`, `future` and `conflict` to itself after the ack. Once the revision of its entry is final, it looks the
key up, and tells the verdict that stands. That is done by either of a pair, and by a gateway that logs a sensor which another slot holds. A late
record from before its sensor's move is looked up in the former groups before it is logged.

**Tests.** `BothOfAPair.*`, `LoggedByAPair*`. The simulator now holds every verdict that a pair tells to the log's first entry.

**Cost.** A pair's rejections are told about `lateness` later, or a grace later if the other has just died. Each takes a look-up, so its backlog of late
records drains more slowly. Past 16 MB of untold ones a group logs no more. `FoundVerdicts` has a trailing field.

**Considered.** Looking up before logging does not stop two that look at once. Leaving all logging to the writer would send a standby's whole
backlog through it.

**Left.** [A second slot](a-second-slots-entry-was-not-known.md) was mended later. Once its input has ended, one of a pair seals no more, and so does not wait for the revision.

## Found on the way

| Seen | Cause | Mend | Test |
|---|---|---|---|
| No revision was ever final, so reads with late records waited and the log was not compacted | A gateway that could send but not hear kept its side stream open with its polls, and never learnt that it should seal | After a grace of deafness it polls only once in three graces, so the stream is closed as silent | `LoggedByAPair.ALateRecordHasItsVerdictThoughTheOtherIsDeaf` |
| `future`, then `late`, in one batch | Two copies of a key from a spool were in one look-up. Only a caller's own records were checked for that. | All are | `TwoCopiesInASpool.*` |
