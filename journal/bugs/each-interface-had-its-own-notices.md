# Each interface had its own notices

**Who found it.** An independent test of reads.

**How it showed.** `/v1/at` and `watch` showed a dead gateway's breaker as `ok`, with no notice. HTTP did not say why `of` was NaN. Only the `summary` command told of a corrected angle, and `sensors` ignored the correction. `publish` was thought to ignore it too, but did not. A stalled feed of late records said that it waited for the year 2116.

**Cause.** HTTP made its own list of checks. Streams made none that needs a request.

**Fix.** HTTP turns the common list into headers, and asserts that each notice has one. Streams ask about sensors with no rate in the background, four times a second.

**Tests.** `test_each_gives_the_same_notices`, `test_a_live_channel_becomes_an_angle_and_stays_one`, `test_a_stalled_feed_of_late_records_names_no_far_instant`.

**Cost.** `/v1/at` makes the command's search for gaps, if it has a sensor with no rate. A stream of such sensors makes it four times a second.

**What is left.** Over HTTP, a stream as CSV or raw has no room for a notice after its headers, and one of events has none until its next event.
