# Rounded times doubled rows

Found by an independent test of imports and amendments.

## How it showed

A PMU said .016666 and a file .016667, and a third of the rows were stored twice.

## Cause

The window of a microsecond left out both its ends.

## Fix

It includes them, unless rows are themselves that close.

## What is left

A row still does not give way to a backlog that comes later, exactly 1 µs away. Widening that window would change final revisions, so it needs a new kind of key, and the keys have no spare bit. Moving the row to its nominal time would store a time that the file does not have.

## Cost

None.

## Test

`test_doubled_reports.py`: the first two tests.
