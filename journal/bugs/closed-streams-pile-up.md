# Closed streams piled up in the config

**How it showed.** In a group that only scripts wrote, 2,600 runs took the vote from 2 kB to 299 kB, and each `write` and
each picture beside it grew several times slower.

**Cause.** A config forgets a closed stream only once it is beneath the base, and the base waited for 24 MB of log.

**Fix.** A replica raises its base past the oldest 48 once more than 64 closed streams are above it.

**Test.** `test_closed_streams_are_forgotten_in_a_group_that_only_scripts_write`.

**Cost.** Such a group writes one small block for every 48 scripts.
