"""A picture waits only for the frames that can still come.

The lateness is far longer than any test's patience, so an instant is stable only if nothing waits.
"""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from gateways import number_of, wait_for_frames
from harness import Cluster, eventually, private_host
from namespaces import own_network
from pmu import Device
from site_gateway import Gateway, final_records, late_log
from substation import Publisher, breaker, goose
from test_substation import STATES, make_link
from usage import now


def listed(*devices: Device, keys: str = "") -> str:
    return "".join(f'[[devices]]\naddress = "{each.address}"\n{keys}\n' for each in devices)


def start(cluster: Cluster, text: str) -> Gateway:
    """A first frame may follow a gap, so the lateness grows only once that has been passed."""
    gateway = Gateway(cluster, text)
    await_the_present(cluster)
    cluster("dataset", "set", "live", "--lateness", "10m")
    return gateway


def await_the_present(cluster: Cluster) -> None:
    cluster("at", now(), "--wait", "60s")


def is_held(cluster: Cluster) -> bool:
    return "not stable" in cluster("at", now(), "--wait", "2s", expect=None).stderr


@pytest.mark.parametrize("fault", ["silent", "disconnected"])
def test_a_device_that_is_away_delays_no_picture_unless_it_is_never_given_up(
        trio: Cluster, make_device: Callable[..., Device], fault: str) -> None:
    north, south = make_device(), make_device(station="South")
    gateway = start(trio, listed(north, south))
    if fault == "silent":
        south.skip = 10**9
    else:
        south.close()
    eventually(lambda: "device_away" in gateway.log())
    await_the_present(trio)
    assert gateway.reload('give_up_after = "never"\n' + listed(north, south)) == "reloaded"
    eventually(lambda: is_held(trio))
    keys = 'give_up_after = "never"\nlateness = "1s"'
    assert gateway.reload(listed(north, south, keys=keys)) == "reloaded"
    await_the_present(trio)


def test_a_pair_gives_up_a_device_that_neither_hears(
        trio: Cluster, make_device: Callable[..., Device]) -> None:
    north, south = make_device(), make_device(station="South")
    text = 'slot = "pair"\nstandby = true\n' + listed(north, south)
    pair = [start(trio, text), Gateway(trio, text, "standby")]
    wait_for_frames(south)
    south.close()
    eventually(lambda: all("device_away" in gateway.log() for gateway in pair))
    await_the_present(trio)


def test_a_device_that_reconnects_has_no_late_frame(trio: Cluster) -> None:
    """Its frames take 0.8 s, and with it away the seal is at the clock."""
    host = private_host()
    with contextlib.closing(Device(host, 4712, delay=0.8)) as device:
        trio("dataset", "set", "live", "--lateness", "5s")
        gateway = Gateway(trio, listed(device))
        wait_for_frames(device)
    eventually(lambda: "device_away" in gateway.log())
    await_the_present(trio)
    with contextlib.closing(Device(host, 4712, delay=0.8)) as device:
        wait_for_frames(device)
        gateway.stop()
    assert [each for each in late_log(trio) if number_of(each) in device.sent] == []
    assert set(device.sent[:25]) <= set(map(number_of, final_records(trio)))


def test_a_frame_that_one_pmu_leaves_out_of_its_tcp_stream_is_not_waited_for(
        trio: Cluster, make_device: Callable[..., Device]) -> None:
    device = make_device()
    start(trio, listed(device, keys='give_up_after = "never"'))
    wait_for_frames(device)
    await_the_present(trio)
    device.skip = 3
    eventually(lambda: device.skip == 0)
    await_the_present(trio)


def test_a_relay_is_waited_for_as_long_as_its_own_lateness(tmp_path: Path) -> None:
    with own_network(), contextlib.closing(Cluster(tmp_path / "cluster", groups=1)) as cluster:
        cluster.up()
        make_link()
        gateway = start(cluster, STATES)
        with contextlib.closing(Publisher("bus")) as bus:
            bus.send(goose(time.time_ns(), 1, breaker(False), lifetime_ms=0))
        eventually(lambda: "sensor_admitted" in gateway.log() and is_held(cluster))
        assert gateway.reload(STATES + 'lateness = "50ms"') == "reloaded"
        await_the_present(cluster)


@pytest.mark.parametrize("entry", ['address = "127.0.0.1", lateness = "0s"',
                                   'address = "127.0.0.1", give_up_after = "soon"',
                                   'protocol = "goose", interface = "lo", give_up_after = "1s"'])
def test_a_wait_that_makes_no_sense_is_refused(trio: Cluster, entry: str) -> None:
    (trio.dir / "g.toml").write_text(f"devices = [{{ {entry} }}]")
    assert "g.toml:1" in trio("gateway", trio.dir / "g.toml", expect=1).stderr
