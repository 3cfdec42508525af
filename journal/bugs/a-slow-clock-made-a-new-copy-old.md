# A slow clock made a new copy old

**Found by** an independent test of the operator's tools.

**How it showed.** One backup ran on a machine whose clock was a year behind. The scheduled `--prune --older-than 90d` then deleted the only copy of a dataset that had just been dropped.

**Cause.** An earlier copy was dated by the command's clock.

**Fix.** It is dated by that or by most of the nodes' clocks, whichever is later.

**What is left.** A prune has no cluster to ask, so it goes by its own clock.

**Test.** `test_a_slow_clock_does_not_make_a_new_copy_old`.

**Cost.** A backup that makes an earlier copy asks every node for its status.
