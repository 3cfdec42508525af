# A change of scale went unseen

**How it showed.** In a concentrator, 60,000 V was stored as 30,000 while another PMU was announcing a change of its own. The same
happened for good after a `udp://` device restarted within three seconds.

**Cause.** The decoder ORed STAT bit 10 of all PMUs, so one that stayed up hid another's edge. And a silent device was started again
without being asked for its configuration.

**Fix.** `ChangeWatch` follows each PMU's bit. It also takes a silence for a possible change, if both the arrivals and the frames'
own times show it: half a second for a device that is asked, and a minute otherwise, in captures too. At first we missed a
silence between a configuration and the first frame, and mocks with drawn silences found it.

**Tests.** `c37_changes_test.cpp`, `test_overlapping_changes_in_a_concentrator_are_each_followed`,
`test_a_udp_device_that_restarts_is_asked_for_its_configuration`.

**Cost.** After such a silence frames wait for one round trip; or, from a device that ignores requests, for its next configuration.

**Considered.** Doubting an unasked device after any short silence. Every fault of the network would then make up to a minute of
frames late, and a device that keeps to either standard shows its change by the bit.
