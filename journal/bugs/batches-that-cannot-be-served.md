# Replicas saved batches that they could not serve

**How it showed.** Hand-made batches from a writer's credential: 4.5 million sensor ids aborted every replica at the next picture; a record or a move of a sensor that the stream had not claimed, or 300,000 unused layouts, made pictures fail or hang. A restart changed nothing.

**Cause.** The intake checked a batch's seal and checksum, and never its content against its stream's claims.

**Fix.** `check_claims` refuses a writer's batch with a saved record or a note of an unclaimed sensor, an id of 4,000,000 or more, or a layout that no record uses. A picture then always fits in a table. Batches that are fetched from a peer or read from the log are not checked again, so stored data opens as before.

**Test.** `tests/unit/group/claim_check_test.cpp`, and `tests/system/test_unchecked_batches.py`.

**Cost.** One pass over each batch's column of sensors. A batch with notes, rejections or several layouts is decoded twice.

**What would not do.** Keeping such a batch as early, in case the replica lacks the newest claims, would decode it again at every turn. It is not needed: a first member has accepted the claims before the writer hears of them, and any other replica fetches the batch.

## What a claim still allowed

A hand-made writer could claim an id that the catalogue lacked, log a late record of one, save a record with another layout than its
sensor's, or move its own sensor to group 999. Each failed every later picture or `late`. Nine streams with names of 4 MB made a config
that no message could carry. And a batch for another writer's stream took the place of that writer's own, which was acked all the same.

**Cause.** Replicas knew nothing of the catalogue, and nothing of who had opened a stream.

**Fix.** The directory's rounds of asking now tell each replica the groups, the count of sensors and runs of their layouts (`Listed`).
A stream belongs to the process that opened it (D10). A closed stream takes batches only from peers. Names are cut at 2 kB.

**Tests.** `tests/system/test_unchecked_batches.py`, `tests/unit/group/claim_check_test.cpp`.

**Cost.** Eight bytes in an `Append`, an `Open`, a greeting and a config's stream, all at the end. Two comparisons for each record. A registration
makes the directory ask the groups of the new sensors at once. A claim that overtakes that is taken at its next repeat.

**What would not do.** Putting the count into the settings takes a term in a group for each registration. Refusing while the
directory is silent would make ingest depend on it, so these checks lapse then.
