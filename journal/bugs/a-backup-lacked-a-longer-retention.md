# A backup lacked a longer retention

**How it showed.** A retention was lengthened just after one replica had deleted an event that the two others still had. The cluster answered for it, and the restored backup said `expired`.

**Who found it.** A tester.

**Cause.** A backup compared only its sources' holds. Replacements already chose the replica that lacks least.

**Fix.** A base is copied only from a replica that keeps as much as any member. One that is no member sets no measure, since it may be too far behind to be copied.

**Test.** `test_a_backup_has_the_history_that_a_longer_retention_has_saved`.

**Cost.** A few more tries before the source is found.
