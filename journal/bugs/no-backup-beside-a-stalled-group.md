# No backup beside a stalled group (open if it has no majority)

**How it showed.** One group's disks were full, and another saved 32 MB more. `backup` waited 35 s and exited 3. The last whole backup stood.

**Who found it.** A tester.

**Cause.** A dataset was cut at its least frontier, and a restore can cut only the log above a base. The working group's base had passed that instant.

**Fix.** A backup now [goes past a stall](a-stalled-backup-lacked-saved-records.md), if two replicas of the stalled group can show what it has acked.

**Not fixed.** With two of them down, the third may lack an acked record whose effect another group has. So nothing past the frontier can be kept, and a restore would have to
rebuild a base as of an earlier instant: its blocks, late log, sensors' last keys and streams. A mistake there would give wrong verdicts that no digest shows, so the command refuses instead.

**Tests.** `test_a_group_that_has_gone_far_past_a_stalled_one_is_backed_up`. `test_a_backup_far_past_a_group_with_no_majority_is_refused_and_the_last_stands` holds it to the refusal.

**Later.** Blocks need not be cut. The backup now takes them whole, puts each base's picture back to the stalled frontier, and has a restore mark the rest as `lost`, as for a mended copy. It does not replace a backup that can show records past that frontier. The test is `test_a_dataset_is_backed_up_long_after_a_group_has_lost_its_majority`.
