# Rows with true times were matched to a wrong clock

**How it showed.** `import --amend --true-times` only lifted a refusal. Rows were still matched to records by the sensor's own times. With a clock 2 s behind, the rows that were added lay 2 s before the gap, beside saved records, and those in the gap were left out.
With a correction of under a second there was a second fault. A row in the gap gave way, in every later read, to the record outside the gap that had its time.

| Option | Outcome |
|---|---|
| Refuse any file that overlaps records | A recorder's file nearly always overlaps. Kept only for sensors with no rate, where nothing else can be known. |
| Match a row to a stamp within 1 µs | A stamp is an estimate, good to a millisecond or so. No row would match. |
| Rewrite each row's time into the sensor's clock | The correction in a gap is not known to 1 µs, so no backlog would match, and the user's times would be changed for nothing. |
| **Let each corrected record cover half a period to either side, and the space to a neighbour within one and a half** | Built. Without the second part, a row slips between two stamps whenever the correction grows. |

Where the clock is off by over half a period, the rows get the keys of 0.4.0, which give way only to a record that is stamped at their time. So nothing stored and no replica changes.

**A wrong guess.** The bug was first thought to need a correction of 0.9 s, since only then is the flag demanded. It may be given with any.

**Cost.** With the flag, the file's span is read once more before anything is written, and twice for a clock that is far off. A backlog that comes after such rows is shown beside them.

**Test.** `test_rows_with_true_times_fill_just_the_gaps`.
