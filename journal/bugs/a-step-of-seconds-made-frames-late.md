# A step of every clock by over 2 s made frames late

**Who found it.** The work on a step of 0.7 s, which left it as a limit.

**How it showed.** Every clock stepped 5 s forward. The gateway's frames went to the late log until the nodes believed the step, 50 s later.

**Cause.** A replica whose own clock had made the same step waited for the writer only if the step was at most 2 s. The bound was to limit the one stall of the frontier. But a read of `now` waits for as long as the step in either case.

**Fix.** The bound is a minute, which covers a change between UTC, GPS time and TAI. Nothing is stored or sealed any earlier, so the model is unchanged.

**Wrong guess.** A step of 3 s with a lateness of 1 s shows nothing in its first 2 s, so the first test passed without the fix.

**Cost.** The frontier may stand still once for up to a minute, and the gateway keeps that much unacknowledged.

**Not fixed.** A larger step still makes frames late, and a script's timed records are still `future`. A script has no sensors of its own to bear its clock out, so it sees just what it sees when its machine alone is wrong.

**Test.** `test_large_clock_steps.py`.
