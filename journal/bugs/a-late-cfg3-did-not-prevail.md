# A late CFG-3 did not prevail

**How it showed.** A device sent a CFG-2, and 100 ms later a CFG-3 that scaled its analog. After each restart of the gateway, its
sensor had records of 400 amid its 200s.

**Cause.** A CFG-2 waited only 40 ms, and nothing remembered that the sensor's values were a CFG-3's. An integer analog is a
`float64` by either frame, so the channels agreed.

**Fix.** The tag `scales` says which frame a sensor is read by, where they could differ, and the two never share a sensor. If it says
`CFG-3`, or one has come in this run, a CFG-2 settles nothing: the gateway asks for a CFG-3 and holds frames for up to 65 s.
The first CFG-2 of an unasked device with analogs waits 2 s, so that a new sensor is seldom split.

**Tests.** `test_a_late_cfg3_prevails_after_a_restart`, `test_counts_and_scaled_values_never_share_a_sensor`,
`ACfg2SettlesNothingForADeviceWhoseScalesAreInACfg3`.

**Cost.** Those waits, and a new tag. Changing `cfg` for a device with integer analogs starts `STATION~2`.
