# One extra HTTP answer shifted all the rest

**Found by** an independent test of the tier.

**How it showed.** After one `100 Continue`, a node took each answer for that of its next request.

**Cause.** The first answer was taken whatever its status, and the connection was kept with another waiting on it.

**Fix.** Interim answers are skipped. A connection is used again only if nothing has come on it since. Beside this, keys that are nested under a service in an AWS config file are now skipped: they had been refused as repeats, or taken for the profile's own.

**Test.** `test_one_answer_too_many_is_not_taken_for_the_next` and `ObjectStoreTest.TheKeysOfOneServiceAreNotTheProfiles`.

**Cost.** One `read` for each request.
