# A file's row stayed beside a moved or corrected sensor's record

**How it showed.** It was left over from [the first fix](a-file-and-a-backlog-filled-one-gap.md), by a reading of the code, and testers confirmed it. After a file and a backlog had filled one gap, `--with-late` had each report twice.

**Causes.** A replica seeks a row's rival in its own group, at the row's stamp. But rows went to the sensor's first group, and its gateway logs in its present one. And a tracked clock's record is stamped away from its time.

**Fixes.**

- Rows go to the group that the last real move names. The catalogue's group would not do: until a move is made, a reader with an old catalogue does not ask it.
- A row gives way to a record of its time whose stamp is less than a second from it. Revisions must keep their answers, so only rows with keys of a new range do, and the import uses those only if every replica knows of them.
- Expiry keeps a corrected record for as long as a row that it may have displaced. A row that may yet give way stands in for no row of the second before it.

**Tests.** `test_a_backlog_takes_the_place_of_the_rows_that_filled_its_gap[before]`, `test_a_corrected_backlog_takes_the_place_of_the_rows`, and `ARowGivesWayToARecordWhoseStampWasCorrected` against the model, with retention and a hold.

**Cost.** A read of rows that have no rival at their own stamps also reads those sensors' late records of a second to either side. Past the retention, up to two seconds of each sensor's rows stay on disk.

**What is left,** with tests that are expected to fail: a sensor that moves between the file and the backlog, and a correction of a second or more (`correction_max` is 100 ms unless it is set).

| Considered for those | Why not |
|---|---|
| The reader drops the row | Nodes work out summaries and events, and one group's rival can expire before the other's row. |
| The gateway logs a marker in each former group | Every late record of a sensor that ever moved would wait for two groups, and be logged twice. |
| No bound on the correction | The late log is in order of stamps, so each row's search would be of all of it, and no corrected record could expire before every row. |

**A correction that passes a second unheard.** Nothing can show it, so `--amend` refuses a gap after which a corrected clock has not been heard, unless `--no-backlog` is given. The same holds with `--true-times`. See `test_a_tracked_clocks_open_gap_needs_a_flag`.
