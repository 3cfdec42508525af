# After a restore, a gateway reported a kill that had not happened

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway was stopped cleanly, and pointed at the restored cluster. `status` said that its last run was killed, and that all since 1970 might be lost.

**Cause.** It had no spool for that cluster, and the catalogue had its sensors. That is how a spool that was removed is known.

**Tried, and undone.** We took those sensors as explained if the same file had stopped cleanly in another cluster. An independent test then tried a replacement gateway on a test cluster first, and the real loss of its predecessor's spool went unreported. A gateway cannot tell which cluster a dataset was restored from. A false report is safer than a hidden loss.

**Fix.** The span is still reported, but as what it is. If the catalogue is the only sign of an earlier run, `status` says that the gateway has no spool for this cluster, so earlier time is not accounted for, and the log says `span_unaccounted`.

**Test.** `test_only_a_kill_is_called_one`.
