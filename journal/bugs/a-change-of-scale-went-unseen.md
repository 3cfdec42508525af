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

**What cannot be fixed.** If the stream is unbroken and no bit is set, 30,000 under the old scale and 60,000 under the new are the same bytes at the same
moment. The gateway cannot ask, so only the next configuration tells them apart. Waiting for it would make every frame of every such device a minute late. `test_a_change_with_no_sign_makes_no_value_wrong` is expected to fail.
