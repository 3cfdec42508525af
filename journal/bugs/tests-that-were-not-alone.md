# Tests that were marked `alone` were not

**Who found it.** A review of why CI had refused two submissions by chance.

**Cause.** They ran four at a time, beside the sanitizers' builds, which share their disk. And a test was admitted while cores waited for that disk.

**Fix.** They run one at a time, after every build and a `sync`. Waiting for the disk is no room. No limit of any test changed.

**Cost.** About a minute and a half of CI.

**Test.** `test_waiting_for_the_disk_is_no_room`.
