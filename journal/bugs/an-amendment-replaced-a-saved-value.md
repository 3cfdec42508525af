# An amendment replaced a saved value

Found by an independent test of imports and amendments.

## How it showed

A file had two rows at a saved record's time, and the late view showed the second in its place.

## Cause

Each record left out only one row.

## Fix

A record leaves out every row of its report, as `RowsByTime::of_report` defines it. So does a row of an earlier file in the run.

## What failed, or was set aside

The first version also kept a full microsecond between two files of one run, which dropped rows of files with steps of 100 ns. Two existing tests caught it.

## Cost

If a run is interrupted between two rows that share a time, the next run does not add the second.

## Test

`test_sources.py`: `test_saved_reports_are_neither_replaced_nor_added_to_another_sensor`.
