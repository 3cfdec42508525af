# A record of the sensor in `of()` stopped a trigger

**Found by** an independent test of the other fixes of triggers. 0.7.0 has it too.

**How it showed.** With no `--sensors`, a trigger on `amps * of("breaker", closed) > 100` never fired once the breaker had reported. `events` failed, and blamed the catalogue.

**Cause.** The breaker was selected, so its records came with the derived ones. It had nothing to watch, so the finder took them for records that nobody had asked for.

**Fix.** The finder passes over the records of sensors that it does not watch.

**On the way.** Every earlier test had either left the reference out with `--sensors`, or given it the same channel.

**Tests.** `test_the_sensor_that_it_refers_to_need_not_fit`.

**Cost.** None.
