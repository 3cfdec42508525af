# A second PMU took the first one's sensor away

**How it showed.** A concentrator named `east` gained a PMU. Its first, which had not changed, went on as `east/B1`, and `east` stayed stale.

**Who found it.** A tester.

**Cause.** A device's name is its sensor's if it has one PMU, and a prefix if it has several. A named device's sensors were sought only by that name.

**Fix.** A PMU also keeps a sensor of its own device that has the name in either way.

**Test.** `test_a_named_devices_pmu_keeps_its_sensor_as_others_come_and_go`.

**Cost.** None.
