# An amendment doubled frames after a change of rate

Found by an independent test of imports and amendments.

## How it showed

A capture that spanned a change of rate went wholly into the old sensor, beside the same frames in `NAME~2`.

## Cause

A capture's parts were joined without comparing their rates.

## Fix

The rate is part of a source, within a file and between files. And whatever else makes an import choose another sensor than the gateway did, it is refused if that gateway has saved those reports.

## Cost

One more search for each other sensor of the device.

## Test

`test_sources.py`: `test_a_change_of_rate_begins_another_sensor`.
