# Rounded times doubled rows

Found by an independent test of imports and amendments.

## How it showed

A PMU said .016666 and a file .016667, and a third of the rows were stored twice.

## Cause

The window of a microsecond left out both its ends.

## Fix

It includes them, unless rows are themselves that close.

## Cost

None.

## Test

`test_doubled_reports.py`: the first two tests.
