# Python was denied for another sensor

**Who found it.** The promise check of 0.8.0. An earlier fix had caused it.

**How it showed.** After a timed `append` to another writer's sensor, the first untimed `append` to a free sensor raised `Denied` about the first.

**Cause.** That fix had stopped a timed `append` from waiting for its group. But `wait_until_ready` was about every sensor that had been taken on since the last wait, so the next wait reported the earlier sensor.

**Fix.** A wait can name its sensors, and Python's does. So it also no longer waits for the groups of the writer's other sensors, which had made it fail in their outages.
The test of that found one more: a saved record's `status` raised `Unavailable` while another record had no verdict. It now gives the verdict.

**Cost.** None.

**Tests.** Two in `test_taking_on.py`.
