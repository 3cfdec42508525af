# A writer that was deaf to a tracked clock was never relieved

**How it showed.** A device stopped sending to the writer of a pair, and went on to the standby. With a trusted clock the standby took over in two seconds. With a tracked or unlocked one it never did, and all 1,000 frames were `late`.

**Who found it.** A tester, who traced it too.

**Cause.** A standby takes over once it has logged a sensor's records for a second without a break. A record whose base time may differ between gateways is put off, and is logged after newer ones. Each such skip began the count again.

**Fix.** `Misses` keeps several runs for a sensor, and joins them as the breaks are filled.

**A second tester found two more.** With a `correction_max` of 500 ms, records were put off for so long that they were passed over as an outage's leftovers. That wait is now allowed for.
And a pair took turns for ever if each heard a different device too late, as it already did with trusted clocks: a record that came too late counted as heard. It no longer does.

**Tests.** `DeafnessToTrackedClocks.*`, `DeafnessWithLargeCorrections.*` and `Deafness.IfEachHearsOneSensorTooLateTheyDoNotTakeTurnsForEver`.

**Cost.** A device that is too late for both counts as silent, so beside one a gateway relieves its partner only once in ten minutes. A third tester found that. A sensor counts as missed for up to a second after the writer hears one of its records again.
