# A restored cluster remembered records that it lacked

**How it showed.** After a restore, a writer went on from its last restored number, and 153 records were `out_of_order`. A tester found it under load, and a reading of the code at the same time, with a record stamped ahead.

**Cause.** A restore leaves out what is stamped past the backup's instant. But the base has each sensor's latest key, which follows delivery and so may be of such a record.

**Fix.** `SensorTails::cut_back` puts those sensors back to the base's picture, and ends each count before its first key that was left out. The replica then adds the restored log again.

**Not taken.** An instant past every base's latest key. A stalled dataset has none, and it would not mend the backups that exist.

**Test.** `test_a_record_past_the_instant_can_be_written_again_once_restored`.

**Cost.** None; no format changed.
