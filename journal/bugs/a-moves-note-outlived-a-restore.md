# A move's note remembered records that a restore left out

**How it showed.** A sensor was moved during a backup. In the restored cluster its writer went on from the last record there, and about 90 records were `out_of_order`. A number that the sensor had skipped could also be saved after a higher one.

**Who found it.** A tester.

**Cause.** A restore cut back each base's latest keys, but not those that the note of a move carries to the next writer.

**Fix.** A note that tells of a record past the instant tells instead of what the sensor has left, in all groups of its dataset. The restore works that out before it sends any file.

**Not taken.** Dropping the moves past the instant. A base keeps only a sensor's last note, so the one before is lost, and a note before the instant may tell of a record stamped ahead. Emptying the note is wrong too: the next writer need not visit every group.

**A wrong guess.** The first fix cut each group back by its own records. For a sensor that had left a group and come back, that group's count then ended past records that were left out of another. The keys left out of all its groups now count in each.

**Test.** `test_a_moved_sensor_goes_on_from_its_last_restored_record`.

**Cost.** A restore of a dataset with a moved sensor reads its logs once more. No format changed, so older backups are mended too.
