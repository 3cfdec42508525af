# A full spare was kept

**How it showed.** A dead node's replacement went to a spare with a full disk. The group stayed at two replicas, beside a sound spare.

**Who found it.** A tester.

**Cause.** The newcomer answered, so it never counted as dead.

**Fix.** One that is full counts as dead, and the directory tries the other spares before it again.

**Test.** `test_a_spare_with_a_full_disk_is_given_up_for_another`.

**By hand it was still kept.** Another tester ran `replace NODE` three times, and got the same full spare. It now passes over one that was given up, if another runs (`test_replace_tries_another_spare_after_a_full_one`).
With two full spares it alternates between them, so the error names the spare, and `--with`. The directory's replica may stay on the full spare. It fits there, and `replace` moves it as any other.

**A quiet group still took it,** as a third tester found: with next to nothing to fetch, the handover ended first. A group now makes no joint config with a newcomer that is full (`test_a_quiet_group_takes_no_spare_that_is_full`).
So with no other spare it stays at two replicas until there is room.

**Cost.** None. The first try still takes its 30 s, as a spare says nothing of its disk until it has a replica.
