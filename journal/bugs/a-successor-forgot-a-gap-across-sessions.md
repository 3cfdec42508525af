# A successor forgot a gap across sessions (fixed in part)

**Who found it.** The simulator: `sim --only gateways --seed 5492` broke P10.

**How it showed.** A sensor had records of two sessions, or keys of its own beside automatic ones. One was overtaken, and the gateway restarted. It then came on time, and was `out_of_order` or `late`.

**Cause.** A successor finds the gaps in a count from the records above its floor. It saw one only between two neighbours of the same count.

**Fix.** It also sees one after any earlier record of that count which it has been told of.

**What remains.** Of the records beneath the floor it is told only the last. If that is of another count, it cannot tell which lower keys have been saved, so it opens no gap. The record is rejected, and is in the late log.

**Tests.** `OvertakenAcrossSessions.IsSavedByTheNextRun`. `IsSavedThoughItsSessionWasLongSilent` is expected to fail.

**Cost.** None.
