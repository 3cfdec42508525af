# The packaged gateway could not be given raw sockets

**Who found it.** An independent test of devices.

**How it showed.** With the manual's `systemctl edit`, the unit still lacked CAP_NET_RAW. The gateway said `ready: 0 sensors`, and ran on.

**Cause.** systemd applies drop-ins in the order of their names, so `shared.conf` undid `override.conf`.

**Fix.** The file is `00-shared.conf`. A gateway that lacks the right, and has no C37.118 device, exits with an error. One that has such devices records them, and names its other entries in the log and in `status`.

**Cost.** None.

**Tests.** `test_the_manual_s_edit_gives_a_gateway_raw_sockets`, `test_a_gateway_that_may_hear_none_of_its_entries_fails`.
