# `publish` filled in what it did not know

Found by an independent test of `publish`.

## How it showed

It sent 60 Hz for a grid that nothing stated, NaN for DFREQ under a good STAT, and a STAT of 0 for a table's 0x2000.

## Cause

Each was a chosen default.

## Fix

An unknown grid is refused. DFREQ is the slope of the sensor's frequencies, or is marked missing. A table's STAT is passed on.

## What failed, or was set aside

Marking every such frame absent would make clients drop good phasors. That is also why a sensor with no frequency at all still has NaN there. The two demands cannot both be met: a meter with no frequency must not be called absent, and the only other way to avoid NaN is to send a frequency that nobody measured.

## Cost

Some commands need `--nominal-hz` that did not.

## Test

`test_publish_values.py`.
