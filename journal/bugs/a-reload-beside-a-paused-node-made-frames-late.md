# A reload beside a paused node made frames late

## How it showed

An independent test of the gateway changed a device's tags just after the directory's leader was paused. About 100 ms of frames went to the late log. `test_a_reload_leaves_no_gap` had failed on a busy machine, probably for the same reason.

## The cause

A changed entry gets a new route. Its frames held no seal until the gateway was about to take their sensor on, and before that it waits up to 200 ms for the directory.

## The fix

Every route that comes to need a decision holds the seals until one step of admission has dealt with it. With the directory down, the hold ends once the known sensors are taken on. So a new device now holds back the gateway's silent or unordered sensors for one step: some milliseconds, or up to 2 s if the directory fails within it.

## The test

`NewRoute.KeepsItsFramesFromCountingAsOffered`.
