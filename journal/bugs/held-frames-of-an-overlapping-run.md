# Held frames of a run that outlived the next start were not sent

**Who found it.** The work on spools that are released after the start. It had a test that was expected to fail.

**How it showed.** A gateway was stopped while frames awaited a configuration, and the next run started before it had ended. Those frames stayed on disk until one more restart.

**Cause.** `*.held` files were looked for only at the start, because they were put ahead of the device's own frames in its decoder, and that cannot be done later.

**Fix.** They are looked for whenever the other files are. Once the device has a configuration, a second decoder reads them by the rule of a restart: only if that configuration is the one that the former run last knew.
Their records go on routes of their own, and the file stays until those are safe. Frames that cannot be read are counted and logged.

**Cost.** None while there is no such file.

**Tests.** `test_they_are_read_by_a_run_that_had_started_already`, `test_such_a_run_counts_them_if_it_has_another_configuration`.
