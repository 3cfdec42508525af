# A range in Python went by the names at its start

**How it showed.** `store.range(..., sensors="north")` raised `NotFound` if the sensor had got that name, or the tag asked for, within the span. The command and HTTP answered.

**Who found it.** A tester.

**Cause.** `Range` reads an empty span at its start, to learn early whether that has expired. That read selected by the names of its own instant.

**Fix.** It names the sensors that the span's end selected.

**Test.** `test_a_range_goes_by_the_names_and_tags_at_its_end`.

**A bug of the fix.** A second tester found that `channels=` then raised `NotFound` for a span that ends before its sensors were registered. That read now names no channel (`test_a_range_of_a_channel_is_empty_before_its_sensor_was_registered`).

**Cost.** None.
