# A restart beside a stuck group lost a healthy group's frames

**How it showed.** A gateway restarted while one group was down. Reads of a healthy group waited for the whole outage, and the frames of its moved sensors were shed. In one run the gateway grew to 2.2 GB.

**Cause.** A writer follows a sensor from its first group, and holds the seal of every other group that the catalogue lists for it. The way round a group that is down, [the note of arrival](a-former-class-stopped-a-sensors-present-one.md), was kept to sensors that had changed class.
So a sensor that had come from the stuck group stayed in that group's backlog, and one that had gone to it held the group that it had left.

The growth was not traced in that run. By the code, it has the same cause: a group's spooled records go to wait in memory, wherever their sensor is thought to be.

**Fix.** The rule for classes is now the rule for all groups. Every moved sensor has a note of its arrival, and no group waits for a sensor that it only had before. The note is sought after 50 ms, and not after a grace, so little of a spool is read meanwhile.

**Cost.** A note for each move, and longer notes for a moved sensor whose clock is corrected.

**What remains.** A sensor that 0.8.0 moved within its class has no note until a newer writer has taken it on. A sensor that has come to the stuck group three times still holds the other. The look-up of a moved sensor's retry waits for all its former groups.

**Tests.** `StuckFormerGroup`, and `FormerClass` with one class.
