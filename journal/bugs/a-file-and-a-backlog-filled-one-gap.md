# A file and a backlog filled the same gap

**How it showed.** A tester cut a gateway off, filled the gap with `import --amend`, and let the gateway return. `--with-late` then had each report twice, and a picture gave the file's value for the PMU's.

**Cause.** Only the import looked for records at its rows' times. A row's key is not the frame's, so the late log took both, and the row's sorts last.

**Fix.** A row gives way, from the revision at which the sensor's own record of that time is logged (`src/history/late/rivals.h`). `late` still lists both.
Rows that 0.3.0 added do not, since a revision must keep its answer: new rows have keys in a range that was unused. Expiry keeps a record that a row has given way to for as long as the row.

**Not taken.** The frame's key for the row: the PMU's own value would then be a `conflict`, and lost. Refusing rows while their gateway is away: that is when they are needed, and nothing shows when its backlog has ended.

**Tests.** `test_a_backlog_takes_the_place_of_the_rows_that_filled_its_gap`, and `ARowOfAFileGivesWayToItsSensorsOwnRecord` against the model, with retention and a hold.

**Cost.** A read of rows that a file added also reads the other late records of their span.

**A bug of the fix.** A second tester added a file during an upgrade. Nodes of 0.3.0 stored the new keys without the rule, so one revision had two answers.
`--amend` now exits 8 while any node that answers is older (`Releases.*`).

A replica compared only its own group's entries, and by stamp: see [the moved and the corrected](a-row-stayed-beside-a-corrected-record.md), and [a silent old node](a-file-was-added-past-a-silent-old-node.md).
