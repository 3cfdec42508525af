# A hold lacked what its reads need

**Who found it.** An independent test that followed the tutorial past the retention.

**How it showed.** The matrix of a held span was `expired`, as were a trigger's own condition over its hold, and `verify` of a bundle with a derived channel. With the cluster from the environment, that `verify` exited 0.

**Cause.** A derived channel needs the cycle before the span, and a matrix the millisecond after it. A hold kept just the span.

**Fix.** A hold is stored 250 ms longer at its start, or twice what its trigger looks back, and 1 ms longer at its end. It is shown without those margins. `of` takes a slow sensor's last record from a picture, so it never looks far back. `verify` fails whenever it was given a cluster and could not compare.

**Not taken.** Adding the margins where the groups' settings are made. Programs of 0.10.0 compare those settings with the holds, and would wait for ever. As it is, they merely list a wider span.

**Tests.** `tests/system/test_held_reads.py`, and the end of the test of a signed bundle in `test_evidence.py`.

**Cost.** 251 ms of records for each hold. An older hold has no margins, but its matrix is read without them.
