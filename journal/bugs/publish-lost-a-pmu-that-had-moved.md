# `publish` lost a PMU that had moved

Found by an independent test of `publish`.

## How it showed

After a change of address, the next change of rate made the PMU absent for ever.

## Cause

Sensors were paired by the address that each was registered with.

## Fix

A sensor also follows one that has moved to its address. The two frames that announce a change now carry the channels that both have, and the directory is asked before a device's first absent frames, so none is missed.

## Cost

Up to 5 s of one request to the directory for each frame, when a device falls silent.

## Test

`test_publish_values.py`: `test_a_pmu_that_has_moved_is_followed_with_no_frame_missed`.
