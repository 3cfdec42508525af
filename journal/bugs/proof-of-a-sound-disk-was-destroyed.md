# The proof of a sound disk was destroyed too soon

**Who found it.** An independent test of restarts.

**How it showed.** Beside a dead replica, a group stayed stopped after a second replica crashed twice in a row, or stopped cleanly just as its link failed, or crashed once long after `/dev/shm` had been full.

**Cause.** Each start took the note away, though it wrote the next only once it was trusted. A farewell took it away too, and might be lost. A note that had found no room was never tried again.

**Fix.** A note stays until a trusted incarnation replaces it, and lists those that found it. A farewell only narrows its witnesses to the farewell's keeper, who lets the two have one heir between them (S5).
A note is tried again every 100 ms, and `status` warns meanwhile.

**Tests.** `model/crash_note.pml`, which now also loses and delays farewells, and `test_crash_notes.py`.

**Cost.** The model has 7 million states.

**What the model shows.** Simply keeping the note is unsafe in three ways, which are its planted bugs `KEPT_AT_A_START`, `KEPT_AT_A_FAREWELL` and `TWO_HEIRS`. A keeper of 0.7.0 lacks the rule against the last.
That matters only if, during an upgrade, a node is moved to another machine and then back with an old disk.
