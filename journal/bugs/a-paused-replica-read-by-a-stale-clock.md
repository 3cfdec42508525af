# A replica that was paused within a turn read its messages by a stale clock

## How it showed

CI failed `test_they_are_not_passed_by_another_writer_of_the_group[all-paused]`: a writer's first record was `late`. On four busy cores it failed 4 runs of 60 on release 0.7.0 too.

## The cause

Probably this: the event loop read its clock once for each wake. A node that was paused just after that took the other writer's queued batches as if no time had passed, before D11 could hold them back.

## The fix

The loop reads its clock again before a message, if its reading is over 1 ms old. That costs one reading of the monotonic clock for each message. The test then failed 1 run of 120.

## The test

The test that showed it, which does so only by chance.

## What was tried, and what is left

The first guess was that D11's 40 ms are too short on a busy machine. Four times as long, alone, still failed 6 runs of 90. With both changes 200 runs of 200 passed, which is too few to tell from 1 in 120. The longer wait is not applied.
