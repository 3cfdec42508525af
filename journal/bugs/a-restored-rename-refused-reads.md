# A rename that was under way in a backup refused reads after the restore

**Found by** `test_a_rename_that_the_directory_stalls_in_has_one_instant`, which failed once under load.

**How it showed.** A picture just after `restore` was `unavailable`, for a catalogue that was too old.

**Cause.** The backup had a rename that its group had not heard of, so the restored directory had to give it an instant. Its first question found the new group still waiting for the time. It then took the group for quiet, and asked again after 2 s. A reader waits 1 s.

**Fix.** A group is not quiet while a change of its sensors' labels has no instant. And `restore` waits for those instants, as `sensors --rename` does.

**Test.** `test_a_rename_that_no_group_had_heard_of_does_not_stop_reads_after_a_restore`. It stalls the group, so it needs no narrow window.

**Cost.** Such a restore takes up to a second longer.
