"""A picture waits only for the frames that can still come, and for all of those."""

import contextlib
import itertools
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from gateways import number_of, wait_for_frames
from harness import PATIENCE_S, PROGRAM, Cluster, eventually, private_host
from known_bugs import known_bug
from namespaces import own_network
from pmu import RATE, Device
from scripted_pmu import Counting
from site_gateway import Gateway, final_records, late_log
from substation import Publisher, breaker, goose, sample, sampled
from test_substation import SAMPLES, STATES, make_link
from usage import nanos, now, within


@pytest.fixture
def bus(isolated: Cluster) -> Iterator[Publisher]:
    """With no lateness set."""
    make_link()
    with contextlib.closing(Publisher("bus")) as publisher:
        yield publisher


def listed(*devices: Device, keys: str = "") -> str:
    return "".join(f'[[devices]]\naddress = "{each.address}"\n{keys}\n' for each in devices)


def start(cluster: Cluster, text: str, lateness: str = "10m") -> Gateway:
    """A first frame may follow a gap, so the lateness grows only once that has been passed."""
    gateway = Gateway(cluster, text)
    await_the_present(cluster)
    cluster("dataset", "set", "live", "--lateness", lateness)
    return gateway


def await_the_present(cluster: Cluster) -> None:
    cluster("at", now(), "--wait", "60s")


def is_held(cluster: Cluster) -> bool:
    """For two seconds or more."""
    return "not stable" in cluster("at", now(), "--wait", "2s", expect=None).stderr


def is_free(cluster: Cluster) -> bool:
    """A picture of the present is answered within two seconds of its instant."""
    instant = time.time_ns()
    done = cluster("at", f"@{instant}", "--wait", "2s", expect=None)
    return done.returncode == 0 and time.time_ns() - instant < 2.5 * 10**9


def late_among(cluster: Cluster, numbers: list[int]) -> list[int]:
    """Waits for their verdicts."""
    def judged() -> set[int]:
        return set(map(number_of, [*final_records(cluster), *late_log(cluster)]))

    eventually(lambda: set(numbers) <= judged())
    return sorted(set(numbers) - set(map(number_of, final_records(cluster))))


@pytest.mark.parametrize("fault", ["silent", "disconnected"])
def test_a_device_that_is_away_delays_no_picture_unless_it_is_never_given_up(
        trio: Cluster, make_device: Callable[..., Device], fault: str) -> None:
    north, south = make_device(), make_device(station="South")
    gateway = start(trio, listed(north, south), "3s")
    if fault == "silent":
        south.skip = 10**9
    else:
        south.close()
    eventually(lambda: "device_away" in gateway.log() and is_free(trio))
    assert gateway.reload('give_up_after = "never"\n' + listed(north, south)) == "reloaded"
    eventually(lambda: is_held(trio))
    keys = 'give_up_after = "never"\nlateness = "1s"'
    assert gateway.reload(listed(north, south, keys=keys)) == "reloaded"
    eventually(lambda: is_free(trio))


def test_a_pair_gives_up_a_device_that_neither_hears(
        trio: Cluster, make_device: Callable[..., Device]) -> None:
    north, south = make_device(), make_device(station="South")
    text = 'slot = "pair"\nstandby = true\n' + listed(north, south)
    pair = [start(trio, text, "3s"), Gateway(trio, text, "standby")]
    wait_for_frames(south)
    south.close()
    eventually(lambda: all("device_away" in gateway.log() for gateway in pair))
    eventually(lambda: is_free(trio))


def test_a_stall_within_the_lateness_costs_no_frame_and_no_connection(trio: Cluster,
                                                                      counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "8s")
    gateway = Gateway(trio, listed(counting))
    wait_for_frames(counting)
    with counting.between_reports:
        first = len(counting.sent)
        time.sleep(3.5)
    eventually(lambda: len(counting.sent) > first + 5 * RATE)
    assert late_among(trio, counting.sent[first:]) == []
    assert len(counting.sent_on) == 1 and "device_away" not in gateway.log()


@pytest.mark.parametrize("keys", ["", "cfg = 2"], ids=["default", "cfg2"])
@pytest.mark.parametrize("scheme, is_shy", [("tcp", False), ("tcp", True), ("udp", False)])
def test_a_device_that_is_told_to_send_again_has_no_late_frame(trio: Cluster, scheme: str,
                                                               is_shy: bool, keys: str) -> None:
    """Its frames take 0.8 s, and with it away the seal is at the clock. A shy one gives no
    configuration until it is sending."""
    host = private_host()
    with contextlib.closing(Device(host, 4712, delay=0.8)) as device:
        trio("dataset", "set", "live", "--lateness", "5s")
        address = f"{scheme}://{device.address}"
        gateway = Gateway(trio, f'[[devices]]\naddress = "{address}"\n{keys}\n')
        wait_for_frames(device)
    eventually(lambda: "device_away" in gateway.log() and is_free(trio))
    time.sleep(1)
    with contextlib.closing(Device(host, 4712, delay=0.8)) as device:
        device.shy = is_shy
        wait_for_frames(device)
        assert late_among(trio, device.sent[:]) == []


@known_bug("the first frames of a device that was away are for final instants",
           fails_at="late_among")
def test_a_device_that_returns_by_itself_has_no_late_frame(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "3s")
    with contextlib.closing(Device(private_host(), 4712, delay=0.8)) as device:
        gateway = Gateway(trio, listed(device))
        wait_for_frames(device)
        device.skip = 10**9
        eventually(lambda: "device_away" in gateway.log() and is_free(trio))
        first, device.skip = len(device.sent), 0
        wait_for_frames(device)
        assert late_among(trio, device.sent[first:]) == []


def test_frames_that_wait_for_their_configuration_hold_the_seal(trio: Cluster) -> None:
    """Every other request is missed, so a connection's first frames wait for half a second."""
    trio("dataset", "set", "live", "--lateness", "300ms")
    with Counting() as device:
        Gateway(trio, listed(device, keys='cfg = 2\ncfg_every = "0s"'))
        answers = itertools.cycle([device.describe(), b""])
        device.describe = lambda: next(answers)

        def returns_on_time() -> bool:
            links = len(device.sent_on)
            device.hang_up = True
            eventually(lambda: len(device.sent_on) > links and len(device.sent_on[-1]) > RATE)
            return not late_among(trio, device.sent_on[-1][:RATE])

        eventually(returns_on_time)


def holds_for_a_missing_frame(cluster: Cluster, device: Device) -> bool:
    """Whether the instant of its next frame but a few takes over a second more than its path."""
    device.skip = 3
    eventually(lambda: device.skip == 0)
    instant = f"@{time.time_ns() - int(device.delay * 1e9)}"
    return "not stable" in cluster("at", instant, "--wait", "1s", expect=None).stderr


def test_a_frame_that_one_pmu_leaves_out_is_waited_for_only_if_an_operator_set_the_lateness(
        trio: Cluster) -> None:
    """The gateway chooses twice the delay."""
    with contextlib.closing(Device(private_host(), 4712, delay=1.5)) as device:
        gateway = Gateway(trio, listed(device))
        eventually(lambda: "lateness_raised" in gateway.log())
        eventually(lambda: not holds_for_a_missing_frame(trio, device))
        trio("dataset", "set", "live", "--lateness", "1m")
        eventually(lambda: holds_for_a_missing_frame(trio, device))
        assert is_held(trio)


def test_a_relays_change_has_the_lateness_of_its_class(isolated: Cluster, bus: Publisher) -> None:
    """Each attempt has a new gateway, which has yet to see a slow change."""
    states = itertools.count(1)

    def saves_a_slow_change() -> bool:
        gateway = Gateway(isolated, STATES)
        bus.send(goose(time.time_ns(), next(states), breaker(False), lifetime_ms=0))
        eventually(lambda: "sensor_admitted" in gateway.log())
        time.sleep(0.5)
        await_the_present(isolated)
        tripped = time.time_ns() - 35 * 10**6
        bus.send(goose(tripped, next(states), breaker(True), lifetime_ms=0))
        await_the_present(isolated)
        gateway.stop()
        return any(abs(nanos(each["time"]) - tripped) < 10**6 for each in final_records(isolated))

    eventually(saves_a_slow_change)


def test_a_stop_does_not_lower_the_lateness(isolated: Cluster, bus: Publisher) -> None:
    bus.report = lambda count: [sampled(sample(count))]
    text = SAMPLES + "rate = 4000\n"
    gateway = Gateway(isolated, text + 'lateness = "30s"', wait=False)
    eventually(lambda: "lateness_raised" in gateway.log())
    assert gateway.reload(text) == "reloaded"
    eventually(lambda: "lateness_lowered" in gateway.log())
    gateway.stop()
    assert '"lateness":"2ms"' not in isolated("dataset", "list", "--json").stdout


@known_bug("a gateway that is gone for good keeps the lateness that it needed", fails_at="within")
def test_the_lateness_falls_once_a_stopped_gateways_sensors_are_retired(trio: Cluster) -> None:
    with contextlib.closing(Device(private_host(), 4712, delay=0.3)) as device:
        gateway = Gateway(trio, listed(device))
        eventually(lambda: "lateness_raised" in gateway.log())
        eventually(lambda: "sensor_admitted" in gateway.log())
        gateway.stop()
    trio("sensors", "North", "--retire")
    assert within(5, lambda: '"lateness":"2ms"' in trio("dataset", "list", "--json").stdout)


@pytest.mark.skipif(not shutil.which("setpriv"), reason="needs setpriv")
def test_a_gateway_that_may_hear_none_of_its_entries_fails(trio: Cluster) -> None:
    (trio.dir / "g.toml").write_text(STATES)
    without = ["setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw"] * (os.geteuid() == 0)
    done = subprocess.run([*without, PROGRAM, "gateway", trio.dir / "g.toml"], env=trio.env,
                          capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode != 0 and "CAP_NET_RAW" in done.stderr and "ready" not in done.stdout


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
