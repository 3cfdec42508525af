# A pair reported a loss that it had prevented

**How it showed.** One gateway of a pair was killed and restarted. For an hour `status` said that a span may be lost, though the standby had saved it.

**Cause.** A run knows only its own spool.

**Fix.** The run still logs the span. It then reads the gaps of the pair's sensors in it, and drops the alarm if there is none.

**Considered.** Going by the other's stream having been open since the kill. That needs no read, but proves nothing: the other may have started just then, or have had no link to a device.

**Test.** `test_a_kill_is_a_loss_only_if_the_other_of_the_pair_left_a_gap`.
