# A kill or a stop lost samples that awaited their rate

## How it showed

An independent test of Sampled Values ended a gateway 950 ms into a new stream. None of those samples was stored, and the span that was reported after a kill left most of them out.

## The cause

A stream with no stated rate keeps its samples in memory until its count starts again. The marker knew only of PMUs' held frames.

## The fix

Held samples go to a `*.samples` file after 100 ms, like everything else that waits, and the marker does not pass one that is not there yet. The next run times them by the rate that it sees, unless their own pace shows another.
If the unit is not heard again, their pace must fit a usual rate to a hundredth, and give times within 50 ms of their arrivals. Otherwise they are counted and logged as lost.

It costs up to a second of each new stream on disk: about 400 kB at 4,000 samples a second.

## The test

`test_samples_that_await_their_rate_outlast_their_run`.

## What was tried, and what is left

Timing all held samples by their pace at once would need no file. But a count that wraps at 65,536 has the same pace and no relation to the second, so that would save false times. A stream whose rate is never found is copied only once, or its file would grow without end.
