# An object that the server would not give stopped all eviction

**Found by** an independent test of the tier.

**How it showed.** One bit flipped on MinIO's disk. The object was never uploaded again, and no file was evicted.

**Cause.** MinIO checks its own sums, and answers 503 or breaks off. Only wrong or missing bytes counted as damage, and any other error ended the round.

**Fix.** If a key fails so, a listing works, and the key fails again, the object is damaged. A read of it is `unavailable`, and no longer makes the whole tier seem down. A manifest that is withheld is never passed over for an older one.

**Test.** `test_an_object_that_is_damaged_on_the_servers_disk_is_mended`.

**Cost.** A server that fails at random may be sent a file again for nothing.
