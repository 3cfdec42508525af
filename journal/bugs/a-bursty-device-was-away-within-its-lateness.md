# A device was away within its lateness

**Who found it.** An independent test of devices.

**How it showed.** A concentrator that delivered every 2 s had 98% of its frames `late`, with a lateness of 5 s.

**Cause.** A second of silence made any device away, and its lateness zero. A lost connection did so sooner, a gap in one PMU's TCP stream was final at once, and the gateway hung up after 3 s.

**Fix.** No silence shorter than the device's lateness and a period makes it away. The connection is kept as long, up to a minute. No gap is final early if an operator set the lateness.

**Cost.** A dead device, or a lost frame, now holds pictures for the whole of a lateness that an operator set. A device that only a new connection revives waits as long for it.

**Tests.** `Absences.NoSilenceWithinTheLatenessIsOne`, `test_a_stall_within_the_lateness_costs_no_frame_and_no_connection`, `test_a_frame_that_one_pmu_leaves_out_is_waited_for_only_if_an_operator_set_the_lateness`. Four tests of `test_devices_away.py` had set a lateness of minutes and demanded that it be undercut. They now set a few seconds.
