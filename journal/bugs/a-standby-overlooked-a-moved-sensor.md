# A standby never took over for a moved sensor

**How it showed.** The writer of a pair could not follow a sensor into its group, and the standby could. 2,986 of 3,000 on-time records were late.

**Cause.** The standby takes over if it has all the writer's sensors and another. It counted the writer's claims of sensors that had left,
and did not count again when one came.

**Fix.** Sensors that have left are not counted, and each arrival or departure has the two sets compared again.

**Test.** `Standby.TakesOverForASensorThatItHasFollowedIntoTheGroup`.

**Cost.** None. The writer's guard still lapses after a grace if its catalogue shows no move. Otherwise a gateway that is cut off from one
group would hold the frontier of all its others for as long as that lasts.
