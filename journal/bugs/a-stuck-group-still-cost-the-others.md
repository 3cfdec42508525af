# A stuck group still cost the others

**Found by** an independent test of the spools. Reading the code found the last three.

**How it showed, and the causes.**

- At a clean stop a stuck group took the whole spool, so a healthy group lost the frames of its next outage.
- A sensor that had come to the stuck group three times held the group that it had left, since notes did not say which stay they were of.
- Frames that had waited for their sensor are never shed, and could fill the buffer.
- A healthy group's inherited files stayed until every group was done.
- A record that was saved already waited for its sensor's former groups.

**Fix.** A group always has its reserve, and a clean stop leaves the reserves of a fixed limit. A note has its place in the catalogue's list of groups. What a full group has past its share does not count against the buffer. A file waits only for the writers that have its records. A look-up ends once its keys are found saved. A shed frame also counts only as lost, and its time is in the span that is reported.

**Cost.** With a fixed `spool_bytes`, a clean stop keeps fewer of a stuck group's frames, and reports their span. The spool may pass its limit by the reserves.

**What remains.** Notes of earlier releases do not tell a third stay from the second, and a sensor that 0.8.0 moved has no note of its arrival until a newer writer has had it. A key that may be a retry and is not in the present group must wait for the former ones, since only they know.

**Tests.** `StuckGroup`, `StuckAgain`, `LeftRecords`.
