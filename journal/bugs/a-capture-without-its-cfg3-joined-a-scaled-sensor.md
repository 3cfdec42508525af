# A capture without its CFG-3 joined a scaled sensor

Found by an independent test of devices and their captures.

## How it showed

A gap that was filled from a capture with only a CFG-2 read 230 V in place of 230 kV.

## Cause

Two sources were kept apart only if both had the tag `scales`, and a PMU with floats that is read by its CFG-2 has none. Captures also never compared the two frames' factors of integer phasors, as the gateway did.

## Fix

The gateway and captures share `tag_config3`, and `are_scaled_alike` is the one comparison. An archive gets two sensors. An amendment is refused, with `--sensor` too. Where only a CFG-3 was seen, the tag `cfg3_factors` keeps what a later CFG-2 must match.

## What failed, or was set aside

A plain mark of "read by a CFG-3" would have parted captures whose frames agree.

## Cost

Some amendments are refused that were accepted.

## Test

`test_sources.py`: `test_a_capture_without_the_cfg3_joins_no_sensor_that_one_scales`.
