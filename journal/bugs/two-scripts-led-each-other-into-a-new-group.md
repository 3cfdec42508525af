# Two scripts led each other into a group that was too new

**Who found it.** An independent test of the fix for one script.

**How it showed.** After `rebalance --add-groups` in a slow class, two periodic scripts had on-time records `late`, for as long as the class's lateness.

**Cause.** Such a group joins with every instant sealed, so a script that is ending does not move a sensor there yet. It made an exception for a group with any other writer, whose seal might stay ahead for good. Each script was the other's exception.

**Fix.** Only a writer whose sensors are all `rising` keeps a seal ahead, so only such a one counts. The directory made the same mistake with new sensors, which it put in the lightest group. It now passes over a group that was added within the lateness.

**Cost.** Those moves come one lateness later.

**Test.** `test_two_scripts_do_not_lead_each_other_into_a_group_that_is_too_new`, and `test_a_new_sensor_is_not_put_in_a_group_that_is_too_new`.
