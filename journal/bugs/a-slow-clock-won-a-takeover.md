# A slow clock won a takeover

## How it showed

The promise audit found 50,226 on-time records `late` after a gateway restarted in an outage with its clock 30 s slow. An independent test of pairs then traced it, and showed it 9 times out of 9.

## The cause

One of a pair tells the replicas since when it has heard its sensors, and the one that has heard more goes first. It worked that out by a clock that no node had confirmed, so it claimed 30 s that it had never heard, and asked for the shortest wait.

## The fix

Until its clock is confirmed it claims to have heard nothing, which also makes it wait the whole grace. No message or rule of the replicas changes. A standby whose clock cannot be confirmed takes over after the grace, where it could not have sealed anyway.

## The test

`RestartedOneOfAPair.DoesNotGoFirstByASlowClockThatNobodyHasConfirmed`.
