# A slow dataset that was made again needed `NAME@ID`

**Found by** an independent test of the tier. [An earlier fix](a-dropped-dataset-gave-way-to-a-drill.md) caused it.

**How it showed.** `restore` exited 2 after a dataset was dropped and made again with a long lateness.

**Cause.** "Began after it" compared the instants of cuts, and a slow dataset's first cuts are from before it was made.

**Fix.** The directory's log has the order, so the cuts now list the lives that had the name before. One of those gives way if the tier knows of its drop.

**Not taken.** Adding the lateness to the instants fails if it was changed just before the drop. Giving way with no drop in the tier would let a copy's namesake displace the original.

**Test.** `test_a_dropped_dataset_gives_way_to_a_slower_one_of_its_name`.

**Cost.** Eight bytes in the cuts for each such life.
