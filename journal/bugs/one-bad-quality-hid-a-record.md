# One bad quality hid a whole record

**Who found it.** Independent tests of Sampled Values and of derived channels.

**How it showed.** With one unwired voltage, `events` missed a fault of 9 kA, `summary` had no current, `--rank` left out the faulted bay, and an export had no value at all. Rollups kept nothing of such a unit.

**Cause.** Every reader but expressions went by the flag `bad_data`. Expressions had a rule of their own, which always took the word after a value, needed a tag, and was broken by an alias.

**Fix.** `wire/quality.h` has the one rule. The reader sends each channel's word with the plan. A node reads the records wherever an index's totals have left some out. Rollups add up partly bad records by which `uint16` channels are bad, since a node has no names. An export reads the words in a second pass, and the console asks by an expression.

**Tests.** `test_channel_quality.py`, `PartlyBadRecords`, and `test_a_good_channel_is_drawn_beside_an_invalid_one`.

**Cost.** Summaries and events of a unit with bad data read its records, and an export reads them twice. Rollups that 0.7.0 wrote cannot be mended: they still count those records as `bad`. A node of 0.7.0 takes a rollup with the new part for damaged.

**Not taken.** Summing such sensors in the reader would have left the rollups empty. A second band for the new part would have been readable by 0.7.0, but its parents would have merged unlike sets without a sign.

**What failed.** The first build dropped the counts of spared values where a node joins its threads' shares, so `bad` was too high. A changed writer would also have made every old bundle with bad data a mismatch, so a bundle's head now says which rules it has.
