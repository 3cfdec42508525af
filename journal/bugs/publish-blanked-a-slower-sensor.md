# `publish` blanked a slower sensor

Found by an independent test of `publish`.

## How it showed

A meter with one report a second was absent from 49 frames of 50.

## Cause

A record expired with the stream's period.

## Fix

A sensor that is slower than the stream keeps its record for 1.5 of its own periods.

## What failed, or was set aside

Applying that to every sensor would repeat a value for a lost frame.

## Cost

None.

## Test

`test_publish_values.py`: `test_a_frame_has_the_last_sample_by_its_time`, at one a second.
