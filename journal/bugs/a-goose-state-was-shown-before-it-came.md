# A GOOSE state was shown before it came

Found by an independent test of Sampled Values and GOOSE.

## How it showed

A publisher changed a value and kept its `t`. The archive showed the trip 20 s early.

## Cause

The new values were stored at `t`, although the old state had been heard after it.

## Fix

That of [the doubled trip](one-goose-trip-was-stored-as-two.md).

## What failed, or was set aside

`test_goose_has_a_record_for_each_state_and_says_when_it_was_heard` had asserted such a row, months before the other state was heard. It now asserts its absence.

## Cost

None beyond that.

## Test

`test_substation_meaning.py`: `test_each_state_is_stored_once_and_when_it_came`, with no renewed time.
