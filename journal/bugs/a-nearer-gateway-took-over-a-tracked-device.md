# The nearer gateway of a pair took over a tracked device

**Who found it.** An independent test of pairs in two sites.

**How it showed.** The writer's path was 30 ms longer than the standby's. At its death, 30 ms of frames were `late`.

**Cause.** A correction includes the path to its gateway. Frames that the writer had yet to get were beneath its seal by the standby's correction.

**Fix.** At a takeover the standby compares its correction with the one in the writer's note. Frames that are above the floor by the writer's start from that, and their base times rise at half the pace until they meet its own.
Parcels that it had already passed to the late lane are taken back.

**Considered.** Keeping the writer's correction, which is the worse one. Adding the difference to each frame, which happens twice to a record that is judged twice.

**Cost.** For twice the difference of the paths, stamps are closer together than the rate. Paths that differ by over twice `correction_max` are not bridged, since the standby has logged those frames by then.

**Test.** `NearerOneOfAPair.*`.
