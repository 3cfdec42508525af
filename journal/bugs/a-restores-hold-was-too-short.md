# A restored cluster deleted history under its hold

**How it showed.** A tester stopped a cluster for longer than its retention, backed it up and restored it. The oldest records expired soon after, although `restore` had said that a hold kept them.

**Cause.** The hold began one retention before the backup's instant, by the clock. Retention goes by time at work, so after an outage a backup reaches further back.

**Fix.** The hold begins at the earliest horizon of the dataset's groups. If nothing has ever expired, `hold list` shows a start in 1823.

**Test.** `test_a_restore_holds_history_that_an_outage_left_past_the_retention`.

**Cost.** None.
