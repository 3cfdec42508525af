# Samples got the wrong second

Found by an independent test of Sampled Values and GOOSE.

## How it showed

With the capturing clock a second fast, a fault was stored a second late, although each frame stated its time.

## Cause

`refrTm` was not read.

## Fix

Each time that a locked `refrTm` changes, it gives the offset from the arrivals to the unit's clock. One that never changes gives nothing. A gateway ignores an offset of over 10 s, since a unit that counts TAI would have every sample rejected.

In the first version no flag could overrule a `refrTm` that was a second off, as an independent test of the fix found. `--clock-error` now does.

## Cost

A subtraction for each sample that has the field. Without the field, whole seconds still cannot be detected.

## Test

`test_substation_meaning.py`: `test_a_sample_gets_the_second_that_it_states`.
