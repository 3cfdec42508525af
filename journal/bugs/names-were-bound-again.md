# A read bound its names more than once

**Found by** an independent test of reads.

**How it showed.** After a rename, `of()` used two sensors in one answer of SQL or `--every`, and a sound bundle with `--current-names` was a mismatch. A later sensor with a clashing channel made a past read with `--derive` or `--alias` fail for good.

**Cause.** Parts of a span, and the check of a bundle, pinned the selection as ids, and nothing else. Expressions were bound to every sensor of today's catalogue.

**Fix.** `ReadOptions::names_at` pins all names, tags and rates. A sensor that is newer than all which have a record by the read's end cannot fail it, lengthen its look back or change what a condition means. The groups of a sensor in `of()` now vouch for the catalogue too.

**On the way.** The newest sensor that the groups report with each match looked like the bound. It is not: they answer that as of now, whatever the instant.

**Tests.** The first three of `test_names_bound_once.py`.

**Cost.** A reader's first read with an expression, condition or alias asks for one more picture, usually of one sensor.
