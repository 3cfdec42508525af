# The lost span was wrong when all the new cluster's clocks were

**Found by** an independent test of restores.

**How it showed.** With every clock 8 s slow, an instant that the old cluster had answered got another answer. With every clock fast, the future was `lost`.

**Cause.** Only the new cluster's clocks were asked.

**Fix.** The tier is a third witness. The age of the last snapshot's object, by the tier's own clock, gives what the old cluster's clocks would say. The span is lengthened to that, and the restore is refused if both it and the tier's clock are over 10 s off on one side.

**Other ways, wrong turns, and what is left.** Either time alone would refuse a sound restore: a copied bucket has new dates, and a file server's clock may be wrong. A store that gives no dates is not asked.

**Test.** `test_the_tiers_clock_shows_that_all_the_others_are_wrong`.

**Cost.** A restore may wait up to 11 s longer.
