# An acked record missing from `late`

**How it showed.** Of 100 records whose writer had the verdict `late`, the next read of the late log lacked 59 to 74, for up to 10 ms.

**Cause.** A replica lists only batches that it knows to be delivered, and the writer knows first.

**Fix.** The reader first asks two replicas of each group for the logging stamp of the newest entry that they hold. The list then carries those stamps, and a replica
waits until its late frontier has passed its own group's. So a stalled group with no new entry holds nothing up.

**Tests.** `test_read_answers.py`, and `test_reads_against_a_model.py`.

**Cost.** One more round trip. `late`, and `gaps` for its counts, wait up to the dataset's lateness for entries that have just been logged, and are `unstable` if
that group's frontier has stalled before them. `LateQuery` has a trailing field. An open archive has no such frontier, and nothing final, so it lists all that is held.

**Not taken.** Always listing all that is held, as a notice does: a batch may yet be discarded, and its record saved by a standby.
