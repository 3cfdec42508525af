# A frame's key depended on the frame before it

**How it showed.** A frame 3 ms after a report's time was saved. When it came again two reports later, the copy was logged as `conflict`, or with a tracked clock saved.

**Cause.** A route remembered its last report. A second frame near that report was numbered by its time, but the same frame at any other moment was numbered as the report.

| Option | Outcome |
|---|---|
| Remember more reports | A restart or the other of a pair still numbers it differently. |
| Count only frames that are exactly on the grid | A device that jitters would lose its early seals, and its keys would differ from those of 0.6.0 in a pair or a spool. |
| Remember nothing | Chosen. Both frames get the report's key, and the one that the group finds second takes its content key, as a frame that repeats a time does. It is a `conflict` only if the times are equal. |

**Cost.** The second frame near one report needs a lookup.

**Test.** `test_a_frame_just_off_the_grid_that_comes_again_is_kept_once`.
