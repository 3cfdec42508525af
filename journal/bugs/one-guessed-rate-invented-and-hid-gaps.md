# One guessed rate invented and hid gaps

Found by an independent test of imports and amendments.

## How it showed

A table whose rate changed had no gaps in its fast part. One at 400 or 800 a second, with times in milliseconds, had hundreds of false ones.

## Cause

A sensor has one rate, and steps of 2 and 3 ms counted as two rates.

## Fix

Steps that differ by the rounding count as one. The tag `gap_after` lists the spans that the one rate would misjudge, and `gaps` goes by it.

## What failed, or was set aside

At first any two steps a millisecond apart were alike, so at 600 a second a real gap of 3 ms passed for a step. Only the two shortest are now.

## Cost

`gaps` gets a stretch for each row of the slow parts. A picture's `stale` still goes by the one rate.

## Test

`test_table_meaning.py`: `test_gaps_are_just_where_rows_are_missing`.
