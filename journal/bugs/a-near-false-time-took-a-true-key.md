# A false time near the limit still took the true frame's key

**How it showed.** A tracked PMU's clock was 150 ms ahead for a few frames, beside a pair or while it was being measured. The true frames of those times were `conflict`, in no log, and counted as lost.
One that only the standby heard was dropped and not even counted.

**Who found it.** A reading of the code, as the known cost of [the earlier fix](a-tracked-clocks-false-time-took-a-true-key.md).

**Cause.** Two gateways may differ on whether such a frame is `future`, so it has to keep its key. A standby asked only whether a key had a verdict, and not whose.

**Fix.** The true frame moves, and only on the group's evidence: if its key stands for another frame, and one of the two had a false time, it goes on to a spare key, which is its time in session 0.
Both of a pair see the same entry, so neither can store a frame twice. For about a second and a half after such a clock has come back, a standby asks for whole verdicts.

**Found on the way.** A clock that is declared trusted but says that it is unlocked is corrected too, and yet gave up its key at once. A pair that differed on it could save a frame and also log it as `future`.

**Tests.** `NearFalseTime.*`.

**Cost.** A look-up for each such frame, which holds the seal for a round trip. A gateway of 0.4.0 does not know spare keys, and still counts the frame as lost.

A true frame with the very values of the false one was [still lost](a-true-frame-passed-for-its-future-twin.md).

**Considered.** Having each gateway remember which numbers it had called `future`. If only the standby had heard the false frame, the true one would be stored under two keys.
