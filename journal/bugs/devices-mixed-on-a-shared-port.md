# Devices mixed on a shared port

**How it showed.** With 200 hosts already sending to one `listen` port, a gateway that started stored one PMU's value under
another's sensor, final and uncounted. Devices with no `id` adopted a stranger's IDCODE, and went unrecorded for the run.

**Cause.** Each device has its own socket, limited to its host by `connect`. Between `bind` and `connect` the socket takes any
host's datagrams, and the link trusted whatever it read.

**Fix.** The link checks each datagram's sender, and counts the others as `foreign_frames`. The option that limits a socket to
its own multicast groups is set before `bind`, for the same reason. Two entries of one host and one port cannot be told apart by
any socket, so the second is now a bad entry, unless each has its own `id`.

**Tests.** `test_devices_that_share_a_port_are_not_mixed`, `test_two_devices_of_one_host_cannot_share_a_port`.

**Cost.** One comparison for each datagram. A datagram that went to the wrong socket at the start is counted, and not stored.
