# One class that was down held up a whole trigger

**Who found it.** A reading of the triggers against their rules.

**How it showed.** While a class was down, a trigger with no `--class` logged and held no fault of the others. A disk that filled meanwhile deleted them.

**Cause.** A trigger has one mark of progress, and the directory took firings only in order. So one read had to cover all classes.

**Fix.** A watcher that has stood still for 2 s also checks each class by itself, and logs those firings *ahead*. They are no progress, so the read of all classes still covers everything later, and the directory drops what it has already. A hold can now grow at its start.

**Traps.**

| Trap | What closes it |
|---|---|
| A sensor's first value in a new class may only continue a fault from the old one | Such a firing goes ahead only if the record before it is in this class, since the move, and has a good value |
| Firings ahead fill the trigger, and the class that was down finds no room | They may take half of the room that is left |
| A directory's writer of 0.7.0 would take the note for progress | The note names its trigger in a new field, so that release ignores it |
| As the next writer, 0.7.0 would take a later hold to cover earlier firings | Nothing goes ahead while a replica of the directory answers with another release |

**Not taken.** A mark of progress for each class. No class's read alone knows how a moved sensor stood, so a fault just after a move would be doubled or missed for good.

**Tests.** `test_triggers_and_classes.py`, `FiringsAhead.*`, `model/trigger.pml`, and the audit with `--triggers --classes`.

**Cost.** What is checked ahead is read twice. In a dataset with classes, each note of firings goes through the logged ones. A late firing that bridges two holds leaves them overlapping, so with classes the audit compares what the holds cover.
