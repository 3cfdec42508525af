# A slow configuration vouched for later values

**How it showed.** A device took 1.6 s to answer, changed its scale meanwhile, and the gateway was stopped. Fifty frames were ten times too large, with no mark.

**Cause.** The link kept only the time of its last request, so the stale answer was credited to the request of the stop.

**Fix.** It keeps the time of each request, and an answer goes to the oldest. A stop waits for the answer to its own. After a lost request, a stop within 8 s doubts a few sound values.

**Test.** `test_a_slow_answer_vouches_only_for_the_time_of_its_own_request`.
