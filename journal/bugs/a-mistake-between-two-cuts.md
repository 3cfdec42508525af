# A retention that was put back between two cuts left no earlier copy

**Found by** an independent test of the tier.

**How it showed.** `--retention 5s`, and `365d` a few seconds later. The nodes and then the tier deleted the history.

**Cause.** The cutter compared only the rules at two cuts.

**Fix.** It goes by the directory's entries: if any since the last cut's catalogue keeps less than the one before it, that cut stays. A new writer of the directory comes to the same result.

**Test.** `test_a_retention_that_is_put_back_at_once_leaves_an_earlier_copy`.

**Cost.** A hold that is added and dropped at once also keeps a week more in the tier.
