# A kill hid frames that had found no room

## How it showed

An independent test of the gateway started 100 merging units while the directory was down, and killed the gateway 15 s later. The frames of the last 7 s had found no room, but the next run reported only 200 ms.

## The cause

Such losses were only counters in memory. `status` cannot show them while the directory is down, and the marker moved past them.

## The fix

`LossLog` watches the sum of every count of frames that were given up, wherever they waited, and logs `frames_lost` with a span. The marker does not pass a loss until it is logged, nor while the room is still full. It costs one more walk over the devices every 50 ms.

## The test

`test_a_kill_reports_the_frames_that_found_no_room` and `test_frames_that_are_given_up_are_logged_while_the_cluster_is_down`.

## What was tried, and what is left

A stop with a failing spool had the same fault in small: its totals counted the records with no verdict neither as `kept` nor as `lost`. They are now `lost`.
