# Two system tests left something to chance

**Who found it.** A run of the system tests on a busy machine. The product was right both times.

| Test | How it failed | Cause | Now |
|---|---|---|---|
| `test_reads_give_what_the_model_does` | It found no bad record at which to start its hold. | Its phases are timed, so the seed does not fix the history, and a slow machine writes few records. | The middle phase also saves a bad record, and the hold starts there at the latest. |
| `test_a_read_does_not_wait_long_for_a_directory_that_is_silent_too` | It got `unstable`, and expected `unavailable`. | The sound group was 19 ms behind, with a wait of 10 ms. It said so before the silent group was given up, as the read rules allow. | Such a try does not count, and one must still be `unavailable` within 0.3 s. A second case silences both groups, and allows no other refusal. |
