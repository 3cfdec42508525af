# A standby compared values while its writer died

**How it showed.** A pair heard a PMU at two addresses, and its sensor had no `gateway` tag. The writer died just after the standby
had started, and 30 frames that the standby had heard on time were late.

**Cause.** The standby was waiting to compare a second of values, which could become stable only once the dead writer's stream had
been closed, and the frontier had passed its frames.

**Fix.** A sensor that is claimed under the pair's own slot is the pair's, unless the values are seen to differ. The standby takes
the first match, and stops waiting for one once the replicas have not heard the writer for 200 ms.

**Tests.** `test_a_new_standby_takes_over_a_sensor_with_no_gateway_tag`, `test_a_sensor_that_names_no_gateway_is_judged_by_its_values`.

**Cost.** A request for status every 20 ms while it compares.

**Wrong guess.** Waiting for a share of `lateness` let a twin in, since a new writer's frontier does not move for a whole `lateness`.
