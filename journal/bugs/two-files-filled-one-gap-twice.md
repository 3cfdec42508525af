# Two files filled one gap twice

Found by an independent test of imports and amendments.

## How it showed

A second recorder's times were 100 µs from the first's, and each report was shown twice.

## Cause

Only corrected records covered their whole period.

## Fix

Every record covers half a period to each side, by the sensor's rate or the file's, whichever is faster.

## Cost

A file cannot add rows between the reports of a sensor unless it is faster.

## Test

`test_doubled_reports.py`: `test_a_second_recorder_fills_only_what_the_first_left`.
