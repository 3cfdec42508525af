"""A device that sends before it is told to, and has no CFG-3."""

import contextlib
import socket

from gateways import assert_all_kept, listing
from harness import Cluster, private_host
from known_bugs import known_bug
from pmu import Device, Layout
from site_gateway import Gateway, late_log


class Eager(Device):
    def _asked_for_config3(self, client: socket.socket | tuple[str, int]) -> None:
        self._subscribers.add(client)


@known_bug("frames that wait for a CFG-3 which never comes are late", fails_at="late_log")
def test_its_first_frames_are_saved(trio: Cluster) -> None:
    with contextlib.closing(Eager(private_host(), 4712)) as device:
        device.state = (Layout(analogs=1), 0)
        Gateway(trio, listing(device))
        assert_all_kept(trio, device, len(device.sent))
    assert not late_log(trio)
