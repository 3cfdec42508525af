# Replicas saved batches that they could not serve

**How it showed.** Hand-made batches from a writer's credential: 4.5 million sensor ids aborted every replica at the next picture; a record or a move of a sensor that the stream had not claimed, or 300,000 unused layouts, made pictures fail or hang. A restart changed nothing.

**Cause.** The intake checked a batch's seal and checksum, and never its content against its stream's claims.

**Fix.** `check_claims` refuses a writer's batch with a saved record or a note of an unclaimed sensor, an id of 4,000,000 or more, or a layout that no record uses. A picture then always fits in a table. Batches that are fetched from a peer or read from the log are not checked again, so stored data opens as before.

**Test.** `tests/unit/group/claim_check_test.cpp`, and `tests/system/test_unchecked_batches.py`.

**Cost.** One pass over each batch's column of sensors. A batch with notes, rejections or several layouts is decoded twice.

**What would not do.** Keeping such a batch as early, in case the replica lacks the newest claims, would decode it again at every turn. It is not needed: a first member has accepted the claims before the writer hears of them, and any other replica fetches the batch.
