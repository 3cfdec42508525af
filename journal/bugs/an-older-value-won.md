# An older value won over a newer one

**How it showed.** Two timed records of a breaker came newest first, with no `seq`. The older was lifted past the newer, so a closed breaker read as open.

**Cause.** The stamper put a record with an automatic key after all of its sensor's records, and a counted record after any automatic one. Only devices' frames were exempt.

**Fix.** That exemption is now the rule, and its switch is gone. Records of one time share a stamp, and their keys order them. One thing still lifts such a record besides its own causes: an older record of its sensor that was lifted past its time. Without that, an effect would hide the newer value that follows it. A replica's list of counts now also notes an automatic key that is stamped before the latest, or a retry past the retention could get a second verdict.

**Considered.** Making the key from the time: two records of one time would conflict, and `next_key` has no time. Spreading the records behind an effect over the stamp's counter, so that they keep their order among themselves whenever they come: a printed token holds a counter of at most 4,095. So one that comes after a newer one was lifted stays at its own time, before the effect. Every picture is still right.

**Tests.** `AutomaticOrder`, `test_automatic_keys.py`, and the planted bug `automatic-key-lifts`.
