# An evicted object might never be read again

**Found by** a review of the stated limits.

**How it showed.** An object was damaged, and `status` said nothing. Only a read or `backup --check` would have.

**Cause.** Each replica read one block in 10 s, from the oldest on, and began again at each restart. A busy group adds blocks faster than that, so it never came back to an old one, and never reached a new one.

**Fix.** It reads in passes, from the newest file back to the oldest, so a pass ends whatever is added. Its place is in the replica's note. It takes half a megabyte or four objects a round, and more if the pass would last over 30 days.

**Not taken.** The local scrubber's 32 MB/s would fetch a small history again and again, and a store may charge for that. Sharing a pass among the replicas would leave a third unread while one is down.

**Test.** `AuditTest.*`. `test_an_evicted_object_that_is_damaged_is_reported_with_no_read` only checks the way to `status`: with so few blocks, the old sample would get there too.

**Cost.** Each replica fetches its whole history once a month: 24 MB/s for 63 TB. With small files it makes up to four requests a second, where it made under one. The note has a trailing field, and is saved once a minute.
