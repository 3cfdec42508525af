# Misread values stayed unmarked in five ways

**Who found it.** An independent test of devices.

**How it showed.** A PMU changed its scale unannounced, the gateway saw the change, and wrong values had no `in_doubt`.

**Cause.** Each way had its own.

| What else happened | Why there was no mark |
|---|---|
| A standby saw the change first, and the writer died | The span ended at the standby's last frame. |
| The sensor was retired | The gateway dropped its doubt, and the directory would have refused it. |
| A reload renamed the device | The doubt went only to the present sensor. The former one lost its `cfg_digest` at once. |
| The device fell silent | A configuration was judged only at its first frame. |
| The device announced a second change | One announcement excused any number of changes. |

**Fix.** A new configuration is judged within a second, with or without a frame. Its doubt goes to every sensor that the PMU has had with those channels, and the directory takes marks for retired sensors. In a pair it lasts until the other has next asked. A sensor that is left keeps its digest until a later configuration has come. A count of two changes is always a doubt.

**Cost.** After a change in a pair, sound values are marked too, for `cfg_every` and 2 s. A sensor that the PMU left long ago gets a span in which it has no records. A directory of 0.10.0 refuses a retired sensor's mark, which waits in the spool until that is upgraded.

**A sixth way.** An independent test of this fix raised bit 10 while a request was being answered. The answer told of an earlier, unannounced change, and the bit excused it. A bit now counts only if it was up before the request.

**What is left.** A device that does not count its changes can still hide one behind an announcement that begins before the next request. To ask as the bit rises would not help, since the answer may be the configuration that is to come.

**Tests.** `test_a_standby_that_sees_a_change_first_marks_what_its_partner_goes_on_to_misread`, `test_a_sensor_that_is_left_before_the_change_is_seen_is_marked`, `test_a_configuration_that_no_frame_follows_marks_the_values_before_it`, `Scales.*`.
