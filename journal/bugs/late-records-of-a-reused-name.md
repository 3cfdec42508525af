# Late records of a reused name

**How it showed.** After a sensor was renamed and another took its name, `--with-late --sensors NAME` for an earlier span lacked a late record, although the notice told of it.

**Cause.** The revision was sought only in the groups of the sensor that has the name now. The read itself went by the names of its instant, at a revision from before the entry.

**Fix.** Whole names are matched at the read's instant first, by the same matcher as the read, and the revision is sought in those sensors' groups. A pattern asks every group, as before.

**Tests.** `test_late_records_are_found_by_the_name_of_their_time`, and `test_reads_against_a_model.py`.

**Cost.** One more round trip for a read with late records by whole names. Choosing its revision now waits for the instant to be stable, which the read would do anyway.

**Not taken.** Looking the names up in the catalogue in hand, with no round trip: it may be from before the rename.
