# A second PMU took the first one's sensor away

**How it showed.** A concentrator named `east` gained a PMU. Its first, which had not changed, went on as `east/B1`, and `east` stayed stale.

**Who found it.** A tester.

**Cause.** A device's name is its sensor's if it has one PMU, and a prefix if it has several. A named device's sensors were sought only by that name.

**Fix.** A PMU also keeps a sensor of its own device that has the name in either way.

**Test.** `test_a_named_devices_pmu_keeps_its_sensor_as_others_come_and_go`.

**Cost.** None.

A second tester gave two PMUs of the device one IDCODE. When the first left, the second took its sensor, which has the device's name. Between equal matches the station now decides:
`test_pmus_of_one_idcode_keep_their_sensors_in_a_named_device`.
