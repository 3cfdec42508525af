# A later retirement or change of class spoiled a past read

**Who found it.** An independent test of the core.

**How it showed.** A retired sensor with no rate lost all its gaps. A read of a class with `--derive` or `--alias` exited 2, once an older sensor with unfit channels had been moved into that class.

**Cause.** Every silence of a retired sensor was skipped, and not only those after its last record. And only sensors with ids above the newest recorded one were known to have no record.

**Fix.** A silence that a record follows stays. A read of some classes asks which of the sensors that moved in have a record there, and treats the others as newcomers.

**Tests.** `test_a_retired_sensor_keeps_the_gaps_before_its_last_record`, `test_a_sensor_that_joins_a_class_later_spoils_no_read_of_it`.

**Cost.** One more round trip for such a read, until each moved sensor has been seen with a record.
