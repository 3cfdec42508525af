# A salvage stopped at a new sensor

**Found by** an independent test of the tier.

**How it showed.** `--salvage` exited 0 without what a group had uploaded after a sensor was registered during the stall.

**Cause.** The catalogue was uploaded only with a cut, and snapshots with more sensors were skipped.

**Fix.** The newest catalogue is uploaded whether or not there is a cut, and a salvage uses it. The command warns of any snapshot that it still leaves out.

**Test.** `test_a_salvage_has_the_sensors_that_came_after_the_last_cut`.

**Cost.** The catalogue's last piece may be uploaded every 2 s, and not every 10 s.
