# A round trip lost spaces, and a channel of NaN

**How it showed.** CSV from `range`, imported again, merged the sensors " a" and "a", and trimmed text. The store's own pandas table,
imported again, lost a sensor's channel if all its values were NaN.

**Who found it.** A tester.

**Cause.** Every cell was trimmed, as suits other people's files. And in pandas, NaN also stands for a channel that a sensor lacks.

**Fix.** A printed table keeps its spaces, unless its headings show that an editor has padded it. For a column of NaN, the cluster's sensor of that name decides.

**What failed.** The first fix printed such text in quotes, and doubled an apostrophe that only looks like a formula's guard. But a bundle is
verified by printing its CSV again, so bundles of earlier releases would have failed. The printer must stay as it is.

A NaN of its own for "lacks", or a list in `attrs`, was considered. pandas makes plain NaN in `concat` and from Parquet, and drops `attrs` that differ, units and all.

**Tests.** The last two of `test_given_values.py`, and `Csv.WhatAReadPrintedKeepsItsSpaces*`.

**Cost.** A stray space beside a name in a printed table is now part of that name.

**Still open.** `'=a` and `=a` print alike, and both come back as `=a`; that needs a new format for bundles. In a cluster that does not know
the sensor, a pandas table still loses a channel of NaN; Arrow and Parquet keep it.
