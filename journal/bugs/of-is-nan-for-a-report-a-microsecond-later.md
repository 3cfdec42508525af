# `of()` is NaN for a report that the other sensor timed 1 µs later

**Who found it.** An independent test of the clients.

**How it showed.** Of two sound PMUs at 60 a second, one cut its microseconds and one rounded them. A third of the values were NaN.

**Cause.** Only records at or before the stamp are paired, and the report before is a whole period old.

**Fix.** **Not fixed.** Taking the report before would give a wrong angle. Looking 1 µs ahead makes the value in a picture at T depend on a record after T. Every read would then have to reach past its end, so a read at the frontier would be refused, and one that ends with its hold would be `expired`. This was reasoned from the code, and not built. A read now gives a notice, which it finds in the other sensor's last twelve reports (`frontend/pairing_notice.cpp`).

**Tests.** `test_of_pairs_reports_that_are_a_microsecond_apart`, expected to fail, and `test_of_says_why_it_is_nan_beside_a_sensor_that_rounds_its_times_up`.

**Cost.** Three small reads for each sensor that an `of` names.
