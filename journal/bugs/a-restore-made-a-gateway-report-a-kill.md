# After a restore, a gateway reported a kill that had not happened

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway was stopped cleanly, and pointed at the restored cluster. `status` said that its last run was killed, and that all since 1970 might be lost.

**Cause.** It had no spool for that cluster, and the catalogue had its sensors. That is how a spool that was removed is known.

**Fix.** Those sensors are explained if the same file has run for the same dataset in another cluster, and that spool is still there and tells of no loss.

**Test.** `test_only_a_kill_is_called_one`.

**Cost.** None.
