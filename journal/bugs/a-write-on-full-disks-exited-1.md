# A write on full disks exited 1

**How it showed.** The audit's scripts outlasted their `--wait` while a group's disks were full, and exited 1 with `no_space`. The
manual promises 5, which tells a caller that the lines may yet be saved, and can be sent again.

**Cause.** The gateway gives up with the last error that a replica gave it, and `no_space` has no exit code of its own.

**Fix.** `write` reports it as `unavailable`, with the same message.

**Test.** `test_a_write_that_waits_in_vain_for_full_disks_exits_5`.

**Wrong turn.** The audit was first made to accept exit 1. A second reader pointed out that the test had given way, and not the product.
