# A PMU that changed its concentrator was dropped

**Who found it.** An independent test of the clients.

**How it showed.** A PMU left one concentrator for another of the same gateway, or two PMUs swapped their addresses. All its frames were refused as a twin's, for good, and `formerly` did not help.
Apart from that, the first PMU of a named concentrator that had grown got a new sensor when the address changed.

**Cause.** The gateway asked only whether the sensor's last device was still listed. And it sought a moved sensor by the PMU's present name, `east/A`, though the sensor was called `east`.

**Fix.** A device that is heard to send only other PMUs has given the sensor up. The PMU is then recorded in a new sensor, or with `formerly` in its old one. A moved sensor is also sought by its device's name.

**Not taken.** Continuing the sensor unasked. A twin that outlasts the first PMU looks just the same, and its values would be in the other's sensor for ever.

**What the fix missed.** An independent test of it found two holes. A PMU that stayed behind passed for the one that had left, if it had the same IDCODE and channels. The station now counts. And once both addresses had changed, the PMU fell back from `B~2` into `B`. Of several such sensors it now continues the one that was still being recorded, and otherwise gets a new one.
A PMU whose `B~2` was retired also went on in `B`, once the old address was no longer listed. It now stays retired, as `test_it_stays_retired_once_its_former_device_is_not_listed` shows. So does a PMU that moves, while its gateway is off, to the address of a later twin that is retired. That one needs `formerly`.

**Tests.** `test_a_pmu_that_was_kept_apart_stays_apart_at_a_new_address`, `test_a_pmu_that_changes_its_concentrator_is_recorded`, `test_a_named_concentrator_that_has_grown_keeps_its_sensors_as_it_moves`.

**Cost.** Such a PMU is `NAME~2` without `formerly`, so `test_it_keeps_its_sensor_without_the_operators_word` is expected to fail. While both devices send it, or the old one has not been heard without it, the second is still refused and counted.
