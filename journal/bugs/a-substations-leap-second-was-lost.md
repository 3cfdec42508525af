# A substation's leap second was lost

Found by an independent test of the clients and connectors.

## How it showed

Live, 4,000 samples were `conflict` and a trip was in no event. A capture shuffled the leap second into the second before.

## Cause

No frame of IEC 61850 marks a leap second, and nothing looked for one.

## Fix

`LeapSecond` watches the listener's clock for a step of a second at a month's end, and flags what is heard in the repeated second.

## Cost

Two comparisons for each sample.

## Test

`test_substation_meaning.py`: `test_a_leap_second_is_not_shuffled_into_the_second_before`.
