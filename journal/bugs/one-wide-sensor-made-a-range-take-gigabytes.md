# One wide sensor made a range take gigabytes

**How it showed.** In an independent test of the limits, a range of 20 ordinary sensors and one of 16,000 channels passed 3 GB in a second. Either alone took under 300 MB.

**Cause.** The widest layout set the rows of every page, here eight, and each page got a copy of every layout, here 128 kB.

**Fix.** A page is cut by the sizes of its own records. Copying rows from one table to another copies only the layouts that those rows have. That range now takes 157 MB.

**Cost.** One more pass over the rows of a table that has several layouts.

**Test.** `WindowDecoder.OneWideRecordMakesNoOtherPageShortOrHeavy`.
