# A record was stamped after a later one of its session, in a new group

**How it showed.** The simulator's sweep: after two restarts of its gateway, an overtaken record with no time was saved after its successor. Pictures between the two held the later without the earlier.

**Cause.** A replica remembers how far each of a sensor's sessions has got, but not in an archive, which it knows by batches that seal nothing. A new live group's floor is the beginning of time, and a
gateway that replays a spool sends records before its seal has left that. So those batches were taken for an archive's, and the next writer was not told of the session.

**Fix.** A live batch with a record always seals a nanosecond at least. That also mends the three shortcuts that go by the same sign.

**Test.** `HeldUp.RecordsThatAreSavedBeforeAGroupsFirstSealKeepTheirOrder`.

**Cost.** None. What an earlier gateway wrote in such a batch is not counted afterwards.

**Wrong guess.** The first test passed without the fix, since a successor also reads every record above its floor.
