# Spooled values were saved after newer ones

**Found by** an independent test of the spools.

**How it showed.** `write --spool` restarted while a moved sensor's group was down. The values were stored as 0, 3, 4, 1, 2, so a closed breaker read as open.

**Cause.** Leftovers joined the queue of the group that their file is named by, and new records that of the sensor's first group. The move then put the new ones in front. Leftovers of overlapping runs were likewise put in front in the order in which those ended, and a run's dates were by its own clock, however wrong.

**Fix.** All of a sensor's records wait in one queue, that of the writer which has the sensor, and a move takes them along. Leftovers are merged into it by the uptime at which they came. An untimed record that still turns up after a newer one goes by its time, and is logged as late if that is final.

**Cost.** That last record is `late`, though it had no time. No stamp could put it in order.

**Wrong guess.** Putting the moved parcels behind the leftovers is not enough. The present group may open first, and then passes the leftovers back to the first group a turn at a time, each in front of the last.

**Found afterwards.** An independent test showed three more ways past that last rule: the writer was only away, or either record had a `seq`. For callers' writers it now covers those. `test_a_spooled_value_does_not_replace_another_writers_newer_one` has them.

**Tests.** `OfAMovedSensor`, `LeftRecords`, `test_a_moved_sensors_values_keep_their_order_and_times`.
