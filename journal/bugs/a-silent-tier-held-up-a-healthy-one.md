# A silent tier held up the cuts of a healthy one

**Found by** an independent test of the operator's tools.

**How it showed.** With six datasets in a bucket whose server was paused, the latest cut of a seventh, in a folder, was 50 to 77 s old.

**Cause.** A node's rounds share their threads, and so do the directory's cutters. Each dataset of the silent tier took a timeout in every turn.

**Fix.** After one timeout a thread of its own tries that URL. While that fails too, every call to the URL fails at once.

**Not taken.** Skipping the URL for the rest of the directory's round would leave the replicas' rounds as slow.

**Test.** `test_a_silent_tier_does_not_hold_up_the_cuts_of_another`.

**Cost.** A thread for each such tier. Its return is noticed up to 200 ms later.
