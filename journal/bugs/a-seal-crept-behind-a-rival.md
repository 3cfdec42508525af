# A writer that waited for another's sensor held the frontier in the past

**How it showed.** The simulator's sweep: a new group's frontier stood two centuries back, and a second writer never gave its verdicts.

**Cause.** [An earlier fix](a-dead-scripts-successor-sealed-past-its-records.md) keeps such a writer's seal within 100 ms of the frontier. But if its stream opened at an old floor,
it was that seal which held the frontier, so both rose by 100 ms a round trip. And a rival counts as alive only while the frontier is recent, so the wait never ended.

**Fix.** The seal may always go to 100 ms before the oldest record that waits, which makes none late.

**Test.** `HeldUp.AWriterThatWaitsForARivalsSensorLeavesAnOldFloorAtOnce`.

**Cost.** None.
