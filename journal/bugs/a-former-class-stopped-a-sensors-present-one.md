# A former class stopped a sensor's present one

**Who found it.** An independent test of the core.

**How it showed.** A sensor had changed class long before. While its old class was down, any new writer of it stopped every read of its present class.

**Cause.** A writer follows a sensor from its first group, and meanwhile holds the seal of every group that the catalogue lists for it, so that no record becomes late.
Reading the code showed the reverse too: a sensor that had moved *to* the class that was down stopped the class that it had left.

**What would not do.** Holding the seal only for a grace. The sensor's on-time records would be late for the whole outage.

**Fix.** The writer of a sensor that has been in another class leaves a note of its arrival in the new group, with all that the note of the move says. A writer that is held up for a grace reads that, and starts from there.
And no class is held for a sensor that the catalogue shows there only before the group in which it is being sought.

**Cost.** Such a sensor's notes are longer. The present class stalls for one grace when the writer starts.

**What remains.** A sensor that 0.7.0 moved has no such note until a newer writer has taken it on. A retry is still looked up in every former group, and holds the frontier meanwhile if its time is recent. A sensor that has come to the class that is down three times still holds the other.

**Tests.** `FormerClass`, and `test_a_sensors_former_class_holds_no_other`.
