# A disproved rate kept wrong times

Found by an independent test of Sampled Values and GOOSE.

## How it showed

An SCL file said 4,000 a second of a unit that sent 4,800. The first samples were up to 167 ms wrong, with no sign.

## Cause

A stated rate was used at once, and nothing went back when the count disproved it.

## Fix

A rate is in doubt at a stream's start and after a silence. A capture then waits for the count. A gateway waits only while arrivals fit another usual rate, and tags `in_doubt` whatever was mistimed all the same.

## What failed, or was set aside

Making every live stream wait would send a second of samples to the late log at each start, which stating the rate exists to avoid.

## Cost

Three comparisons for each sample. With a false rate, up to a second of samples is late.

## Test

`test_substation_meaning.py`: `test_a_false_rate_times_no_sample_of_a_capture` and the two tests after it.
