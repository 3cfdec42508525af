# Gaps were joined by chance

**Symptom.** `gaps` gave one outage as one row or as two that touch, depending on which other sensors were selected. The time that they covered was the same.

**Cause.** Two silences of a sensor began at one instant, and were of different kinds. They were sorted by their start alone, with an unstable sort, and the last one's kind decides whether the next is joined.

**Fix.** The order is total. `Gaps.AreJoinedAlikeInWhateverOrderTheSilencesCome` tests it.
