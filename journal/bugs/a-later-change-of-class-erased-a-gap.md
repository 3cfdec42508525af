# A later change of class erased a past gap

**Who found it.** An independent test of the core.

**How it showed.** `gaps --class default` listed a PMU whose frames had all been late. After it was moved to a slower class, the same read listed it in neither.

**Cause.** A sensor that has ever changed class counted as in the class only if the class's picture at the span's end had a record of it.

**Fix.** One that began in the class also counts, unless the class's groups have a note of its move from before that instant.

**Not taken.** Asking the other classes whether a sensor with no record had arrived. The read would then stop while they are down. Such a sensor is in its new class from its first record there, as in pictures.

**Test.** `test_a_sensor_with_no_record_keeps_its_gap_in_the_class_that_it_later_leaves`.

**Cost.** One more question to the class's groups, if a selected sensor has left the class.
