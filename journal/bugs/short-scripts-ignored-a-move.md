# Short scripts ignored a move

**How it showed.** After `--move-to`, runs of `write` with one record each went on writing the sensor to its former group.

**Cause.** A gateway that was finishing dropped its moves, and such a script mostly finished before the new group's stream had opened.

**Fix.** A script that holds a sensor carries out its move before it closes its streams. With no more records to come, it need not wait for the old seal.

**Tests.** `ShortScript.CarriesOutAMoveBeforeItEnds`, `test_short_scripts_follow_a_move`.

**Cost.** Such a run takes a few round trips more, once; or up to 500 ms more while the new group is out of reach.
