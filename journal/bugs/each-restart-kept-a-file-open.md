# Each restart kept one more file open

**How it showed.** After 30 restarts of a quiet group's node, it had 30 more segments open for each replica.

**Cause.** Each start began a new segment, and a quiet log is seldom freed.

**Fix.** The log goes on after the last sound entry of its last segment. A start that has found a new hole or damage still begins another file, since the disk may be bad at that place.

**Test.** `LogTest.AStartGoesOnInTheLastSegmentOverAnyTornTail`.
