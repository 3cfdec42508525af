# `--amend` added rows that were there

**How it showed.** With no fault, `--with-late` had reports twice after each of these:

1. The store's own CSV was added, of a sensor whose reports had come out of order.
2. A file was added just after its records were lifted and saved, with a `lateness` of 5 s.
3. Two COMTRADE records that overlap were added in one run. Their shared samples were 333 ns apart.
4. A file was added after `lateness` had been lowered, and its record had been lifted under the longer one.

**Who found it.** A tester.

**Causes.** Such a CSV is in order of stamps, and was searched as if in order of times. [The search for lifted records](amend-missed-a-lifted-record.md) ended at what was stable, but a saved record may be stamped up to the present.
Files were compared with each other only by exact key. The search ended by the present `lateness`.

**Fix.** `RowsByTime` finds rows by their times, for the search, for the keys of rows that share a time, and between files. The search goes on to the present, by the greatest `lateness` and `max_skew` that the audit shows.
Two files' rows are one report if they are within 1 µs, or within half a step if rows come faster than that. If their values differ the run is refused.

**Tests.** `test_the_stores_own_rows_are_not_added_if_their_times_are_out_of_order`, `test_a_row_whose_record_was_lifted_far_is_not_added[False]`, `test_files_that_overlap_add_each_report_once` and `test_a_row_is_not_added_for_a_record_that_a_longer_lateness_let_in`.

**Cost.** For a sensor that has been silent since its rows, a run waits `lateness` and `max_skew`, and fails while that sensor's group is stalled. It reads as far past the file as the longest `lateness` that the dataset ever had. Four bytes of memory a row.

**The same tester then found two of its kind.** Files of a new sensor were compared as bytes, so with columns in another order, or of another width, two different rows of one time both counted as added, and one was lost.
They are now fitted to common channels first (`test_files_of_a_new_sensor_are_compared_by_their_values`). And an archive stored the shared samples of case 3 twice (`test_rows_that_two_files_round_differently_are_stored_once`).

**A bug of the fix.** The step was that of one file only, so a single row just past a file of 10 MHz was taken for its last (a second tester; `test_a_row_just_past_a_fast_file_is_another_report`).

**Not covered.** Files are held 4 GB at a time. One that overlaps a file of an earlier such lot is compared with it only through the store.
