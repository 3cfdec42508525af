# A notice left out a gap before the first record

**How it showed.** `gaps` listed a sensor whose earliest records were late, but the notice beside `range`, and `sensors_with_gaps`, did not name it.

**Who found it.** A tester.

**Cause.** Only late records make a gap of that time, and the notice did not read the late log.

**Fix.** For sensors with no record yet at the span's start, it asks which have late records there.
A first try read the list of rejections, as `gaps` does. That waits for them to be final, which would have held an answer for `lateness`.

A second asked once for each sensor, and a tester saw it give up at 3,000. Sensors are now asked together.

**Test.** `test_a_gap_before_the_first_record_is_in_the_notice`.

**Cost.** One more request if the span begins before a sensor's first record, and a few more if such sensors have late records, within the notice's budget.
