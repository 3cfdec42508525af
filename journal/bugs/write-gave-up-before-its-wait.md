# `write` gave up before its `--wait`

**Found by** an independent test of the spools.

**How it showed.** `write --wait 30s` exited 5 after 1.5 s if the directory stalled as it started. Separately, in an outage of the directory each read of the input went through all the lines that waited for a new sensor.

**Cause.** The first catalogue was asked for with the brief wait. Waiting lines were in one list with the new ones.

**Fix.** It is asked for with the caller's patience. Waiting lines are put aside until their registration ends.

**Cost.** With no cluster, a writer fails after its patience, which is 10 s by default.

**Test.** `test_write_waits_for_its_first_catalogue_as_long_as_it_is_told`.
