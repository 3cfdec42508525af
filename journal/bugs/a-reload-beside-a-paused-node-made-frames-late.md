# A reload beside a paused node made frames late

## How it showed

An independent test of the gateway changed a device's tags just after the directory's leader was paused. About 100 ms of frames went to the late log. `test_a_reload_leaves_no_gap` had failed on a busy machine, probably for the same reason.

## The cause

A changed entry gets a new route. Its frames held no seal until the gateway was about to take their sensor on, and before that it waits up to 200 ms for the directory.

## The fix

A new route of a PMU that has had a sensor holds the seals until one step of admission has dealt with it. With the directory down, the hold ends once the known sensors are taken on. So such a change holds back the gateway's silent or unordered sensors for one step: some milliseconds, or up to 3 s in an outage of the directory.

The first version let every new route hold the seals. An independent test showed that a new device then stopped every picture for 3 s while the directory was down, for frames that could not be saved anyway.

## The test

`NewRoute.KeepsItsFramesFromCountingAsOfferedIfItsPmuHadASensor`.
