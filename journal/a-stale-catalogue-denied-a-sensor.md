# A stale catalogue denied a sensor (open)

**How it showed.** The independent promise check, audit seed 6107441. `rejected` raised `NotFound` for a sensor whose first record had just been told `late`.
With every node paused for 0.3 to 2 s, it did so 4 times of 4.

**Cause, by reading.** `DatasetReads::choose_now` goes on with the old catalogue when its refresh fails. D13 demands `unavailable`.

**Not yet fixed.** It was found in a session's last twenty minutes. Turning `not_found` into `unavailable` would not be enough: a pattern that also matches
older sensors would presumably leave the new one out in silence.

**Test.** `test_stale_catalogue.py`, expected to fail.
