# A reader's memory changed a class's answer

**Who found it.** An independent test of the core.

**How it showed.** `serve` gave a class's `rms` as 229.8, and as NaN once it had answered an expression over all classes. `events` then invented an event. A dataset's triggers share a reader, so one with `--class` missed every fault beside another without.

**Cause.** A reader remembers the newest sensor that has a record by some instant, and kept one such memory for all classes. In a class that lacked that sensor's records, it concluded that no sensor had any.

**Fix.** The memory is kept for each set of classes.

**Test.** `test_a_read_of_all_classes_changes_no_later_answer_of_one`.

**Cost.** One more round trip for the first such read of each class.
