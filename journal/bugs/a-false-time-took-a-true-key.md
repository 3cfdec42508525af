# A frame with a false time took the key of the true one

**How it showed.** A device's clock was half a second ahead for half a second. The 25 true frames of those instants were then
`conflict`, in no log, and `lost` was 0.

**Cause.** Keys follow from times. The route set apart only frames over 2 s ahead, while `future` begins at `max_skew`.

**Fix.** The gateway moves a device's frame to session 0 at the moment when it marks it `future`, and back if it takes the mark
away. A device's `conflict` counts as lost.

**Tests.** `KeyedByTime.*`, `test_sound_frames_after_a_glitch_of_the_clock_are_kept`.

**Cost.** A frame that is within a path's difference of `max_skew` may be `future` at one of a pair, and saved by the other.

**Considered.** Judging a `future` key afresh. The late log, the watch for causes and revisions all rest on a key's having one
entry.
