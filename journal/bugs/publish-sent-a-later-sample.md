# `publish` sent a later sample

Found by an independent test of `publish`.

## How it showed

A frame of a waveform had the sample from 750 µs after its time.

## Cause

A subscription's picture is taken a millisecond late, for devices that round their times.

## Fix

Sensors that are too fast to round so, or have no rate, are read again at the frame's own time.

The first version still measured such a record's age from the later picture, so a fast sensor that was published at its own rate was absent. An independent test of the fix found that.

## Cost

One more read for each frame that has such a sensor.

## Test

`test_publish_values.py`: `test_a_frame_has_the_last_sample_by_its_time`.
