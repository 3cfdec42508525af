# Two files filled one gap twice

Found by an independent test of imports and amendments.

## How it showed

A second recorder's times were 100 µs from the first's, and each report was shown twice.

## Cause

Only corrected records covered their whole period.

## Fix

Every record covers half a period to each side, by the sensor's rate or the file's, whichever is faster. That holds for a row with the record's values, and for a file that keeps to a rate.

## What failed

The first version held for every row. It dropped a lone row with other values that lay near a record, which `test_reads_against_a_model.py` caught. The second went by the file's slowest rate, and so dropped a recorder's burst between two slow rows. An independent test of the fix found that. The third went by each row's step to either side, and so doubled rows whose steps were uneven, as a further test found. Now only the row nearest to a record can be its report.

## Cost

A file that keeps to a rate cannot add rows between the reports of a sensor unless it is faster.

## Test

`test_doubled_reports.py`: `test_a_second_recorder_fills_only_what_the_first_left`.
