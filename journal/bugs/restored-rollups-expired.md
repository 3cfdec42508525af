# Restored rollups expired under the restore's hold

**Found by** an independent test of the operator's tools.

**How it showed.** Seconds after a restore, a summary that the backup could answer was `expired`.

**Cause.** Rollups had one horizon, which no hold affected.

**Fix.** The restore's first hold also names a span of rollups. Their kept spans are now those that are held, and all after the horizon.

**Other ways, wrong turns, and what is left.** An ordinary hold over expired records would make every replica count as lacking it. Only stopping the horizon would keep all later rollups too, for as long as the hold stands.

**Test.** `test_restored_rollups_do_not_expire` and `Rollup.StaysWhileItIsHeldThoughLaterOnesExpire`.

**Cost.** Trailing fields in holds, settings and bases. Nodes of 0.7.0 ignore them.

**Broken by this fix, and mended.** The tier first took the rollups' span for a hold on records. Dropping an older hold within it then seemed to change nothing, and left no earlier copy. The two are now compared apart (`test_tier_after_mistakes.py`).
