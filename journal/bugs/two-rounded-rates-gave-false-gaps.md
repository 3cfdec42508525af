# Two fast rates in milliseconds gave false gaps

**Who found it.** A test of the fix for tables with two rates.

**How it showed.** A table at 400 and then 600 rows a second had a gap at every step of 3 ms.

**Cause.** Two steps that differ by the unit counted as one rate only if the lesser was the table's shortest. A step of 2 ms belongs to both of those rates.

**Fix.** Each two lengths that recur among each other are a rate, and a run keeps to one such pair. Two more mistakes came to light. Eight single losses at 1,000 a second passed for rounding, since only one of the two lengths had to recur evenly. And 300 and 400 a second were joined as about the same, which hid a lost row of the faster.

**What the fix broke.** An independent test found that many losses at 960 a second hid the rounding. An interval that a loss cuts short no longer counts.

**Tests.** `test_gaps_are_just_where_rows_are_missing`, `test_single_losses_at_a_thousand_a_second_are_not_taken_for_rounding`.

**Cost.** None.
