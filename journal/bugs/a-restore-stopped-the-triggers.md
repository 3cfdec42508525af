# A restore from a tier stopped the triggers

**Found by** an independent test of triggers.

**How it showed.** No fault fired in the restored cluster. A `trigger add` just after the restore once failed as `lost`.

**Cause.** The watcher began before the cut, and tried the lost span again and again.

**Fix.** It reads up to each lost span and goes on after it, and the directory lists the span as missed. A new trigger starts past all such spans. The search for a channel's last good value treats a lost span like an expired one.

**On the way.** An independent test of the fix restored a backup of 0.7.0, which logged progress only at firings. All that had expired since the last one was listed as missed. A restore now starts each trigger no earlier than its history does; `RestoredTriggers.StartNoEarlierThanTheHistory` shows it.
The fix also went on 1 ns after the lost span, whose last instant has no picture, on the guess that no record has just that stamp. Another independent test showed that every untimed record within the skew has it. The watcher now starts at the span's end, with the values from before the span.

**Tests.** `test_it_goes_on_past_the_span_that_a_restore_has_lost`.

**Cost.** None.
