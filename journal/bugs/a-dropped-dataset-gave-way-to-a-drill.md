# A dropped dataset gave way to an old drill

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --dataset live` exited 0 with a stale namesake.

**Cause.** Any dataset that was not dropped was preferred, and one whose cluster is gone is never dropped.

**Fix.** A dropped one gives way only to one that began after it, or to an original that outlived it. Otherwise the command asks for `NAME@ID`.

**Test.** `test_a_dropped_dataset_does_not_give_way_to_an_old_drill`.

**Cost.** None.

**Broken by this fix, and mended.** It first took a dataset's beginning from its first entry, which a restore from a folder repeats. The cuts now note their first instant (`test_tier_after_mistakes.py`).
