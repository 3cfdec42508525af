# A change of scale went unseen

**How it showed.** In a concentrator, 60,000 V was stored as 30,000 while another PMU was announcing a change of its own. The same
happened for good after a `udp://` device restarted within three seconds.

**Cause.** The decoder ORed STAT bit 10 of all PMUs, so one that stayed up hid another's edge. And a silent device was started again
without being asked for its configuration.

**Fix.** `ChangeWatch` follows each PMU's bit. It also takes a silence for a possible change, if both the arrivals and the frames'
own times show it: half a second for a gateway, and a minute in captures. At first we missed a
silence between a configuration and the first frame, and mocks with drawn silences found it.

**Tests.** `c37_changes_test.cpp`, `test_overlapping_changes_in_a_concentrator_are_each_followed`,
`test_a_udp_device_that_restarts_is_asked_for_its_configuration`.

**Cost.** After such a silence frames wait for one round trip; or, from a device that ignores requests, for its next configuration.

## A device that sends unasked

At first its silence had to last a minute, since a device that keeps to either standard shows its change by the bit. One that restarted with
another ratio in two seconds, and set no bit, had 60,000 V stored as 30,000 until its next configuration.

**Fix.** Half a second is a possible change for it too. And if a new configuration comes with no sign of where the change was, the log and `status` give the
span since the last.

**Tests.** `test_a_device_that_sends_unasked_may_have_changed_in_a_short_silence`,
`test_values_that_a_change_with_no_sign_may_have_made_wrong_are_reported`, `Changes.OnlyAChangeWithNoSignPutsValuesInDoubt`.

**Cost.** After half a second's fault of the network, such a device's frames wait for up to a minute, and so go to the late log.

**What no frame shows.** If the stream is unbroken and no bit is set, 30,000 under the old scale and 60,000 under the new are the same bytes at the same
moment. Only the next configuration tells them apart, and waiting for it would make every frame late.

## A device that takes commands was never asked again

**How it showed.** 130 s after a silent change on a sound TCP link, `at now` gave 23,000 V for 2,300 V, with no mark. The gateway asked only after a sign. A reconnection then brought the new scale and still marked nothing, since the break was taken for the place of the change.

**Fix.** The gateway asks every 10 s, and `ScaleWatch` vouches for a PMU only between two equal configurations. A break or a restart no longer excuses a difference. SQL, `watch`, Python's warnings and `publish` carry the mark.

| Not taken | Why |
|---|---|
| Holding frames until the next equal answer | Every frame would be up to 10 s late. |
| Asking while bit 10 is up | A device may answer with the coming configuration, and its frames are then dropped until the bit falls. |
| Never asking again after a device breaks off | Two chance breaks on a poor link would end the checks for good. The period grows instead. |
| Storing the time of each answer | A sync every 10 s. Once a minute only widens the span after a restart. |

**Tests.** `Scales.*`, `test_unannounced_changes.py`, `test_a_scale_that_changes_with_no_sign_gives_no_wrong_value`, `test_values_in_doubt.py`.

**Cost.** A request every 10 s for each device, and one file a minute. A device that restarts with new scales has up to 10 s of sound values in doubt. If it does not answer while it runs, that is its whole connection. A change after the last configuration that a device ever gives stays unseen.

## The last values were never judged

**How it showed.** An independent test changed a scale silently, and within 10 s stopped the gateway, removed the device, gave the PMU another phasor, or started a standby and killed the writer. Each left 230 V for 2,300 V unmarked.

**Fix.** A device is asked once more before it is let go, and its last values are marked if no answer comes. A new size vouches only if the kept channels keep their scales and at most one change was counted. A PMU that leaves its stream is marked. A standby's doubt of a CFG-2's values reaches to its partner's next request.

| Not taken | Why |
|---|---|
| Marking a device that sends unasked at each stop | A mark is for good, so every restart would put up to a minute of sound values in doubt. The next run judges them. |
| Marking a device that is never rechecked | That would be its whole connection. |
| Marking the 10 s before each start with a new spool | Nothing suggests a change, and the partner has usually judged them. |

**Cost.** A stop or a reload takes a round trip more, or 2 s if a connected device does not answer. A device that is down at a stop has its last 10 s in doubt, even if it comes back unchanged.

## A killed gateway's last values needed its spool

**How it showed.** A device changed its scale, the gateway was killed before it next asked, and a gateway with a new spool took over. The wrong values had no mark, since only the old spool knew the old configuration.

**Fix.** The sensor's tag `cfg_digest` names the configuration, and how long values may go unchecked. A gateway that finds another marks that long before the sensor's last record, in the same registration that replaces the tag. So a kill at any point leaves the judgement to the next.

| Not taken | Why |
|---|---|
| The time of each answer in the tag | A change of the catalogue for each device every 10 s, each kept for ever |
| Marking at each kill | A mark is for good, and nearly every device is as it was. |
| Trusting a spool that knows the old configuration | Another gateway may have read by it since. |

**Tests.** `test_a_change_just_before_a_kill_is_marked_by_a_gateway_with_a_new_spool` and the two after it, `ConfigTag.*`.

**Cost.** One change of a sensor's tags for each change of its configuration. A change while no gateway ran puts a minute of sound values in doubt.

**Left.** If no gateway ever hears the device again, nothing judges its last values.
