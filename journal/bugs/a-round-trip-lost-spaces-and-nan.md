# A round trip lost spaces, and a channel of NaN

**How it showed.** CSV from `range`, imported again, merged the sensors " a" and "a", and trimmed text. The store's own pandas table,
imported again, lost a sensor's channel if all its values were NaN.

**Who found it.** A tester.

**Cause.** Every cell was trimmed, as suits other people's files. And in pandas, NaN also stands for a channel that a sensor lacks.

**Fix.** A printed table keeps its spaces, unless its headings show that an editor has padded it. For a column of NaN, the cluster's sensor of that name decides.

**What failed.** The first fix printed such text in quotes, and doubled an apostrophe that only looks like a formula's guard. But a bundle is
verified by printing its CSV again, so bundles of earlier releases would have failed.

A NaN of its own for "lacks", or a list in `attrs`, was considered. pandas makes plain NaN in `concat` and from Parquet, and drops `attrs` that differ, units and all.

**Tests.** The last two of `test_given_values.py`, and `Csv.WhatAReadPrintedKeepsItsSpaces*`.

**Cost.** A stray space beside a name in a printed table is now part of that name.

**The rest, a release later.** `'=a` and `=a` printed alike. Text that is a formula behind apostrophes now gets one more, and a bundle says so in its head,
so that earlier ones are still printed the old way to be verified. A first try always printed that key, and the head of the 0.3.0 bundle then differed.
`test_a_bundle_that_guards_no_apostrophe_verifies` shows both.

In another cluster a channel of NaN was still lost. It is the record's own NaN that now has a mark, one bit of its payload, and not the NaN for "lacks". That survives
slicing and `concat`, and `import_table` takes it off. Its cost is one pass over each column of floats.
