# A dead script was taken for a live rival

**How it showed.** In about one simulated run of 100,000, a record was `unknown` although nothing had expired.

**Cause.** A dead script's batches trickled out of an overloaded replica's queue, and its successor took each for a sign of life.

**Fix.** A rival's batches count only while the group's frontier, and so their seals, are recent.

**Test.** `DeadScript.IsNoRivalWhileItsOldBatchesArrive`.

**Cost.** While the frontier is held back for another reason, a second writer waits where it used to be refused.
