# A burst that ended in an untimed record told no time

The audit, with seed 1673789302 and `--corrections`, had 34 sound records of a script rejected as `future`, and one as `out_of_order`.

A gateway follows a nudge of its wall clock once its sensors bear it out, and it heard only the last record of each span of offers. If that one was untimed, it heard none.
A script whose bursts all ended so fell behind by 30 ms with each nudge, until its own records were past `max_skew`.

It now hears the last record that has a time. `MixedBursts.ANudgeIsFollowedThoughEachEndsInAnUntimedRecord` fails without that.
Two earlier forms of the test did not show the bug, because the rig's source offers one record at a time.
