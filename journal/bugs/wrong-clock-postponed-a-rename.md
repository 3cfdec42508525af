# One wrong clock postponed a rename

**How it showed.** With one node 40 days ahead, a rename exited 0, and pictures kept the old name for 40 days.

**Cause.** A change takes effect at the earlier of the directory's clock and a replica's, and both could be that one node's.

**Fix.** A replica's status gives its group's time, which follows no jump. The directory's writer goes by the middle of its three replicas' clocks, which also dates the audit and a retirement.

**Test.** `test_one_clock_that_is_ahead_does_not_postpone_a_rename`.

**Cost.** None.

**Wrong guess.** Giving the directory a ceiling too. It has no frontier by which to know that 1970 is wrong, and would keep that date after the clocks were set.

**Found afterwards.** A group that has just started has no time of its own, and gave its wall clock. While it doubts that, a change now takes effect from its bound: `test_clocks_that_are_in_doubt_do_not_postpone_a_rename`.
