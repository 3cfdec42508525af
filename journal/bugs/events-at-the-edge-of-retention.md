# Events at the edge of retention

**How it showed.** The record at a span's start was bad data, and a good one lay 2.5 s earlier. Once far older history had expired, the same read lost a trip and invented a dip.

**Cause.** The search for a last good value goes back in steps that grow sixteenfold. A step that crossed the horizon, or a hold's start, was `expired` as a whole,
and that was taken for "no earlier value".

**Fix.** It then halves its way to the edge of what is kept, and takes the picture there, which has one more record of each sensor. If a state is still unknown and the sensor
is older than the edge, nobody can tell whether its next good value is an event. The read fails there as `expired`, and names the sensor, the channel and the instant.

**Tests.** `test_events_do_not_change_as_older_history_expires`, and `test_reads_against_a_model.py`, whose hold starts amid bad data.

**Cost.** Some forty small reads if a channel has no good value in all that is kept. A read that used to guess is now refused.

**Not taken.** Refusing whenever a state is unknown at the edge: one unused channel, always NaN, would stop all events of a dataset with a retention.
