# A record with very many causes got no verdict

**How it showed.** `write` of one record with 60,000 causes that do not exist ended after 20 s with no answer, and kept a core
busy. One with 10,000 was answered at once.

**Cause.** Every open question was repeated every 4 ms. With so many, repeating them left no time to hear the answers, and a
cause is ruled out only by several answers in a row. Many records with a few causes each could do the same.

**Fix.** A gateway asks about 2,048 causes at a time, oldest first. Each group's oldest effect always has one under way
besides, since all the others may be waiting for it. A record with over 65,536 is `invalid`.

**Tests.** `ManyCauses.AreAskedAboutAFewThousandAtATime`, and `test_a_record_with_very_many_missing_causes_gets_a_verdict`.

**Cost.** While 2,048 causes are held by a stalled writer, other effects of that gateway go one at a time in each group.

**What we did not do.** Calling more than 1,000 causes `invalid` would have refused records that worked, and left the same
stall to sixty records of 1,000 each.
