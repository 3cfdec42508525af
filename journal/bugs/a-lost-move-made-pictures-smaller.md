# A move that the directory had lost made a class's pictures smaller

**Who found it.** An independent test of the core.

**How it showed.** The directory was put back from a copy that was older than a change of class. Reads of that class by glob or channel then left the sensor out, and exited 0.

**Cause.** The directory took back settings and groups, but no moves, and a reader picks a class's sensors by the catalogue.

**Fix.** Each new writer of the directory asks every group once for its moves, and makes again those that the catalogue lacks.

**Cost.** Up to 20 bytes from each replica for each move that was ever made, whenever the writer changes.

**What was left.** A read before every group of the dataset had answered [was still too small](a-class-was-read-before-a-lost-move-was-back.md).

**Tests.** `test_a_lost_change_of_class_comes_back`.
