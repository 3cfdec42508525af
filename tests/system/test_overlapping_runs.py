"""What a run of a gateway leaves is sent, even if it ends after the next run has started (P11)."""

import pytest
from gateways import MakeDevice, assert_all_kept, listing, wait_for_frames
from harness import Cluster, eventually
from nodes import dead
from pmu import RATE
from site_gateway import Gateway
from usage import nanos, now


def wait_until_started(gateway: Gateway) -> None:
    eventually(lambda: "cluster_unreachable" in gateway.log())


@pytest.mark.parametrize("standby, registered", [("false", True), ("true", True), ("false", False)])
def test_a_run_that_stops_after_the_next_has_started(trio: Cluster, make_device: MakeDevice,
                                                     standby: str, registered: bool) -> None:
    device = make_device()
    text = f'slot = "north"\nstandby = {standby}\n{listing(device)}'
    if registered:
        former = Gateway(trio, text)
    with dead(trio):
        if not registered:
            former = Gateway(trio, text, wait=False)
        wait_for_frames(device, RATE)
        until = len(device.sent)
        later = Gateway(trio, text, wait=False)
        wait_until_started(later)
        wait_for_frames(device, RATE)
        assert former.stop()["kept"] > 0
    assert_all_kept(trio, device, until)
    assert not later.lost_spans()


def test_a_run_that_is_killed_after_the_next_has_started(trio: Cluster,
                                                         make_device: MakeDevice) -> None:
    text = listing(make_device())
    former = Gateway(trio, text)
    with dead(trio):
        later = Gateway(trio, text, wait=False)
        wait_until_started(later)
        with former.paused():
            killed = nanos(now())
            former.kill()
    eventually(lambda: any(killed in span for span in later.lost_spans()))
