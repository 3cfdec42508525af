# A replica that was away deleted a hold, and the loss spread

**How it showed.** A node was paused, or its disk was full, while a hold or a longer retention was confirmed. It then expired the span. A peer that copied its base lost the span too.

**Cause.** The store heard of settings only once it held their config's cuts, and meanwhile expired by its peers' fresh clocks. A copy kept only what both sides kept.

**Fix.** Settings count from their commit. Until then a replica expires no further than its own frontier less the retention, and that frontier stops where the old settings did.
A base records its settings' version, and older ones delete nothing from it. A copy refuses a base that lacks a held span, and a replica that lacks one copies it back (E1, E3, E4).

**Tests.** `test_holds.py`, `LostHold` in `retention_test.cpp`, the stories `hold-binds-a-replica-that-was-away` and `lost-hold-comes-back-from-a-peer`, and `model/expiry.pml`.
The simulator adds holds, and no longer excuses an expiry by settings that had ended.

**Cost.** Hellos and statuses say what a replica lacks of the holds. A replica whose only reachable peer lacks a held span waits for the other before it catches up.

**Wrong guess.** Refusing such a base for ever would strand a replica over a hold that was never confirmed. It is taken once every peer has shown that it lacks the span.
