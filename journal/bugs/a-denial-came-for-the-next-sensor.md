# A denial came for the next sensor

**Who found it.** An independent check of the promises.

**How it showed.** After a timed `append` to another writer's sensor, the first untimed `append` to a free sensor raised `Denied`. A second try was saved. 0.7.0 raised at the first.

**Cause.** By reading: our fix for F11 stopped a timed `append` from waiting, so its refusal is still pending at the next `wait_until_ready`.

**Fix.** None yet. The fix for F11 stays, since a late record is worse than an explicit error.

**Tests.** `test_a_denied_sensor_shuts_a_writer_out_of_no_other_and_not_for_good[True]`, which is expected to fail.

**Cost.** None.
