# No backup beside a stalled group (open)

**How it showed.** One group's disks were full, and another saved 32 MB more. `backup` waited 35 s and exited 3. The last whole backup stood.

**Who found it.** A tester.

**Cause.** A dataset is cut at its least frontier, and a restore can cut only the log above a base. The working group's base had passed that instant.

**Not fixed.** A restore would have to rebuild a base as of an earlier instant. Nothing is lost or answered wrongly, so no fix was tried.

**Test.** `test_a_dataset_is_backed_up_while_one_of_its_groups_is_stalled`, expected to fail.
