# A restore showed a gap before its cut

**Who found it.** An independent test of backups.

**How it showed.** A writer died within the lateness after a backup's instant. The restored cluster listed a gap before that instant, so a bundle of the span no longer verified.

**Cause.** An absence is stored from the writer's last seal, and readers move its start to the sensor's last record in it. The restore left that record out, and kept the absence.

**Fix.** If the restore leaves out a record within a sensor's absence, the absence begins where the restored records end. A moved sensor's record may be in any group.

**Cost.** A restore reads each group's log once more.

**Test.** `test_a_writer_that_dies_just_after_the_cut_leaves_no_gap_before_it`.
