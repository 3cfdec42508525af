# A later sensor

**How it showed.** A bundle of a stable span got another `catalogue.json` once any matching sensor was added. `--sensors 'bay[12]'` went from two sensors to none once one was named so.

**Cause.** The catalogue of an instant has sensors that came later, since nothing says when one was registered.

**Fix.** Only records say so finally, so both go by them. An export of a live dataset lists the sensors that have a record by the span's end, or a gap. A glob that is both
a name and a pattern counts as a pattern too, unless that sensor has a record by the instant; the matcher asks for its picture.

**Tests.** `test_a_later_sensor_changes_no_past_read`, and `test_a_name_that_is_a_pattern_means_its_sensor_from_its_first_record`.

**Cost.** An export no longer names a live sensor that has never reported. A name with `*`, `?`, `[` or `\` takes one more round trip.

**Not taken.** The directory's clock is in each entry already, but an instant may be stable before that entry is known, and the clock may be wrong. Fixing the instant
as for [a change of name](../names-of-the-instant.md) would cost a term for each registration, and stop reads by pattern whenever the directory died in between.
