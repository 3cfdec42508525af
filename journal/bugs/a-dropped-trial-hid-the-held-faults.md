# A trial restore that was dropped hid the held faults

**Found by** an independent test of the operator's tools.

**How it showed.** After a cluster's loss, a trial restore was dropped again. The real restore exited 0, and had none of the original's holds or their records.

**Cause.** A dataset gave way to any heir of its last cut. But a drop demands that the holds go first, so that heir's last cut had less.

**Fix.** It gives way to a dropped heir only if that had no retention, and had never dropped or shortened anything. Otherwise the command asks for `NAME@ID`.

**Test.** `test_a_trial_that_was_dropped_does_not_hide_what_its_original_held`.

**Cost.** It also asks when a real heir with a retention was dropped by mistake.
