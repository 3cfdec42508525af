# A leap second made records seem older than they were

**How it showed.** When a stream was closed in a leap second, that second's unacked frames were logged as `out_of_order`.

**Cause.** The gateway bounded a parcel's times by its arrival plus `max_skew`. In a leap second the clock reads up to a second less than the stamps. So the unacked parcels seemed to be beneath the new floor, and took the late lane.
Later frames overtook them. All the frames of a leap second have one instant, so no stamp was left beneath the first one saved.

The same mistake made frames from just before midnight `future`, if they came in the leap second and were read after it.

**Wrong guesses.** We suspected the inherited tails, and then the spool. A sweep of closures in the unit rig showed no `out_of_order`, because its lateness of 2 s kept the floor low. Real processes showed it, and a trace of the order of judging gave the cause.

**Fix.** Both judgements use one function for what the clock showed at an arrival, and during a leap second nothing up to its midnight is ahead of that.

**Tests.** `LeapingDevice`. Both cases fail without the fix.
