# A restarted writer retook a sensor that it had handed over

**Who found it.** An independent test of the inputs. It came with [an earlier fix](callers-spools-lacked-the-gateways-rules.md), and 0.10.0 does not have it.

**How it showed.** A spooling writer was stopped, a script took one of its sensors over, and the writer was started again while that sensor's group was down or slow. The script then got `invalid` or 503 for as long as the writer ran.

**Cause.** A start asked the groups once, for 100 ms, and took every former sensor of which it had heard nothing. Reading that code showed three more ways to the same end. One stale replica's answer was enough. A gap that another gateway had left counted as this writer's own. And a gap in a sensor's former group outweighed a new writer in its present one.

**Fix.** One rule: a former sensor is taken on unasked only once a majority of its group shows that this slot was the last to write it. Until then it is neither taken nor forgotten, and the writer asks again each second. A gap is this slot's if it begins at the last seal of one of the slot's streams.

**Cost.** After a start in an outage, a quiet sensor's gap ends up to a second after its group is back. While such a group is down, each second's turn holds the link to the directory for one more short wait. A sensor that the caller names never waits for this.

**Not fixed.** Records of the sensor that are still in the spool make the writer claim it, as in 0.10.0.

**Tests.** `test_former_sensors_are_sorted_out_though_their_group_is_down_at_the_start` and `test_a_former_sensor_is_left_to_a_gateway_that_is_restarting`. Both fail without the fix.
