# A shorter retention deleted history without asking

**How it showed.** By a reading of the code, and then on real processes. `dataset set --retention` asked nothing if its machine's clock was a day out either way, or after an outage longer than the old retention.

**Cause.** It counted the records between its own clock less the old retention, and that clock less the new. But an outage ages nothing, so older ones may still be kept.

**Fix.** It counts from the first record that is still kept, up to the later of the clock and the frontier, less the new retention.

**Tests.** `test_a_wrong_clock_does_not_spare_a_deletion_its_question`, `test_history_from_before_an_outage_is_not_deleted_unasked`.

**Found afterwards,** by a tester. It still asked nothing if only one group had had the outage, since reads of the whole dataset begin at the latest horizon; or if one quiet group's frontier was from before a restart.
It now looks at each group, and asks if the frontier is too far back to count: `test_history_that_one_group_kept_is_not_deleted_unasked`, `test_cold_starts.py`.

**Cost.** A few more reads. The question is also asked if the only older records are in a hold, and with holds it gives no number.

It also [overlooked the late log](a-shorter-retention-overlooked-the-late-log.md).
