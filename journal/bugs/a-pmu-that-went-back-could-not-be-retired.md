# A PMU that had gone back to a sensor could not be retired

**Who found it.** An independent test of [the fix for retired PMUs](retiring-a-sensor-stopped-the-wrong-pmus.md), which had caused it.

**How it showed.** A PMU went from `North` to `North~2`, and back. Once `North` was retired, it was recorded as `North~3`.

**Cause.** A later sensor that was not retired was taken for a sign that the PMU had only just returned to the retired one's channels. But ids give the order in which sensors were made, and not that in which they were last written.

**Fix.** A gateway whose PMU goes back to a sensor counts that in the sensor's tag `returns`. The order is by that count, and then by id. A PMU that has never gone back has no such tag.

**Not taken.** Comparing the sensors' last records. Admission would then need a read, which fails while any of their groups is down. Remembering it in the gateway would not outlast a restart, or reach the other of a pair.

**Test.** `test_a_pmu_that_went_back_to_a_sensor_is_retired_with_it`.

**Cost.** One change of a tag at each return. If the directory is down just then, the tag waits until it is back. A sensor that is retired without it still has its PMU recorded under a new name, which loses nothing.
