"""Settings change and devices move. No record is left behind, and no two sources share a sensor."""

import signal
import tempfile
from collections.abc import Callable

import pytest
from gateways import (MakeDevice, assert_all_kept, kept, listing, number_of, sensors, settings,
                      start, stop, stored, wait_for_frames)
from harness import Cluster, eventually, private_host
from pmu import RATE, Device, Layout


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    made = make_cluster(groups=1)
    made("dataset", "set", "live", "--lateness", "1s")
    return made


def scales(cluster: Cluster, sensor: str) -> set[int]:
    """The volts for each bit of all the devices that it has records of."""
    return {round(record["values"]["VA.mag"] / (number_of(record) % 0x10000))
            for record in stored(cluster, sensor) if number_of(record) % 0x10000}


def wait_until_stored(cluster: Cluster, sensor: str, device: Device) -> None:
    since = device.sent[-1]
    eventually(lambda: sensor in sensors(cluster)
               and any(number_of(record) > since for record in stored(cluster, sensor)))


def moving(to: Device, formerly: Device, more: str = "") -> str:
    return f'devices = [{{ address = "{to.address}", formerly = "{formerly.address}"{more} }}]'


def leave_records(cluster: Cluster, text: str, device: Device, how: signal.Signals,
                  registered: bool = True, file: str = "gateway.toml") -> int:
    """Ends a gateway in an outage. Gives how many of the device's frames it must have kept."""
    if registered:
        gateway = start(cluster, text, file)
    for node in cluster.nodes:
        cluster.kill(node)
    if not registered:
        gateway = cluster.spawn("gateway", settings(cluster, text, file))
    wait_for_frames(device, RATE)
    until = len(device.sent) - 1
    wait_for_frames(device, 2 * RATE if how == signal.SIGKILL else 1)
    gateway.send_signal(how)
    gateway.wait()
    cluster.up()
    return until


@pytest.mark.parametrize("change, how, registered", [
    ("devices", signal.SIGTERM, True), ("devices", signal.SIGKILL, True),
    ("devices", signal.SIGTERM, False), ("slot", signal.SIGKILL, False),
    ("spool", signal.SIGTERM, True)])
def test_a_change_of_settings_sends_what_the_last_run_left(
        cluster: Cluster, make_device: MakeDevice, change: str, how: signal.Signals,
        registered: bool) -> None:
    device, other = make_device(), make_device(station="South")
    until = leave_records(cluster, listing(device), device, how, registered)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_disk:
        gateway = start(cluster, {"devices": listing(other),
                                  "slot": 'slot = "new"\n' + listing(device),
                                  "spool": f'spool = "{other_disk}"\n' + listing(device)}[change])
        assert_all_kept(cluster, device, until)
        if how == signal.SIGKILL and registered:
            eventually(lambda: "killed" in cluster("status", expect=None).stdout)
        totals, log = stop(gateway)
    assert totals["kept"] == totals["lost"] == 0 and "records_unsent" not in log
    assert "North~2" not in sensors(cluster)
    assert not [*cluster.dir.rglob("*.spool"), *cluster.dir.rglob("*.waiting")]


@pytest.mark.parametrize("registered", [True, False])
def test_records_of_another_dataset_or_file_are_reported_until_they_are_sent(
        cluster: Cluster, make_device: MakeDevice, registered: bool) -> None:
    cluster("dataset", "create", "grid")
    device, other = make_device(), make_device(station="South")
    until = leave_records(cluster, listing(device), device, signal.SIGTERM, registered)
    for text, file, dataset in [('dataset = "grid"\n' + listing(other), "gateway.toml", "grid"),
                                (listing(other), "south.toml", "live")]:
        gateway = start(cluster, text, file)
        eventually(lambda: "no gateway is sending"
                   in cluster("status", "--dataset", dataset, expect=None).stdout)
        assert "records_unsent" in stop(gateway)[1]
    gateway = start(cluster, listing(device))
    assert_all_kept(cluster, device, until)
    assert "records_unsent" not in stop(gateway)[1]


def test_a_gateway_lets_go_of_a_sensor_that_only_its_spool_had(cluster: Cluster,
                                                               make_device: MakeDevice) -> None:
    moved, staying = make_device(), make_device(station="South")
    until = leave_records(cluster, listing(moved, staying), moved, signal.SIGTERM)
    since = len(staying.sent)
    former = start(cluster, listing(staying))
    assert former.stderr and any("reopening" in line for line in former.stderr)
    later = start(cluster, 'slot = "later"\n' + moving(moved, moved), "later.toml")
    wait_until_stored(cluster, "North", moved)
    wait_until_stored(cluster, "South", staying)
    heard = staying.sent[since:-1]
    (first, log), (second, _) = stop(former), stop(later)
    assert first["lost"] == second["lost"] == 0 and "reopening" not in log
    assert first["saved"] + first["rejected"] >= len(heard) + 2 * RATE - 2
    assert_all_kept(cluster, moved, until)
    assert set(heard) <= set(kept(cluster, "South"))


def test_frames_of_a_sensor_that_another_gateway_writes_are_logged(cluster: Cluster,
                                                                   make_device: MakeDevice) -> None:
    old, new = make_device(), make_device()
    entry = f'devices = [{{ address = "{new.address}", formerly = "{old.address}" }}]'
    former = start(cluster, listing(old), "a.toml")
    old.skip = 10**9
    for run in range(2):  # The second run finds the sensor its own, and so does not wait for it.
        later = start(cluster, entry, "b.toml")
        since = len(new.sent)
        wait_for_frames(new, 2 * RATE)
        heard = set(new.sent[since:-1])
        if run > 0:
            eventually(lambda: heard <= set(kept(cluster, "North")))
        assert stop(later)[0]["lost"] == 0
    stop(former)


def test_a_pmu_moves_between_the_devices_of_two_running_gateways(cluster: Cluster,
                                                                 make_device: MakeDevice) -> None:
    old, new = make_device(), make_device(station="South")
    entry = f'devices = [{{ address = "{new.address}", formerly = "{old.address}" }}]'
    running = [start(cluster, listing(old), "a.toml"), start(cluster, entry, "b.toml")]
    old.state, new.state = (Layout("East", analogs=1), 0), (Layout(), 0)
    new.hang_up = True
    wait_for_frames(new, RATE)
    wait_until_stored(cluster, "North", new)
    wait_until_stored(cluster, "East", old)
    assert [stop(each)[0]["lost"] for each in running] == [0, 0]


@pytest.mark.parametrize("together", [True, False])
def test_twins_at_two_gateways_never_share_a_sensor(cluster: Cluster, make_device: MakeDevice,
                                                    together: bool) -> None:
    twins = {"a.toml": make_device(), "b.toml": make_device()}
    twins["b.toml"].state = (Layout(volts_per_bit=3), 0)
    for order in (["a.toml", "b.toml"], ["b.toml", "a.toml"]):
        if together:
            running = [cluster.spawn("gateway", settings(cluster, listing(twins[file]), file),
                                     "--json") for file in order]
            assert all(each.stdout and "ready" in each.stdout.readline() for each in running)
            assert [stop(each)[0]["lost"] for each in running] == [0, 0]
        else:
            for file in order:
                stop(start(cluster, listing(twins[file]), file))
    assert sorted(sensors(cluster)) == ["North", "North~2"]
    assert sorted(list(scales(cluster, name)) for name in sensors(cluster)) == [[1], [3]]


@pytest.mark.parametrize("volts_per_bit", [1, 3])
def test_one_address_at_two_running_gateways_is_judged_by_its_values(
        cluster: Cluster, make_device: MakeDevice, volts_per_bit: int) -> None:
    """Two devices on one host stand for two networks that have the same addresses."""
    first = make_device()
    host = first.address.split(":")[0]
    second = Device(host, 4800)
    second.state = (Layout(volts_per_bit=volts_per_bit), 0)
    texts = []
    for device in (first, second):
        here = private_host()
        device.data_to, device.unasked = (here, 4713), True
        texts.append(f'devices = [{{ listen = "{here}" }}]')
    try:
        former = start(cluster, texts[0], "a.toml")
        wait_until_stored(cluster, "North", first)
        later = start(cluster, texts[1], "b.toml")
        if volts_per_bit == 1:
            eventually(lambda: "stops writing" in cluster("status", expect=None).stdout)
        stop(former)
        name = "North" if volts_per_bit == 1 else "North~2"
        wait_for_frames(second, 2 * RATE)
        wait_until_stored(cluster, name, second)
        assert stop(later)[0]["lost"] == 0
        stop(start(cluster, texts[1], "b.toml"))
    finally:
        second.close()
    assert set(sensors(cluster)) == {"North", name}
    assert scales(cluster, "North") == {1} and scales(cluster, name) == {volts_per_bit}


@pytest.mark.parametrize("volts_per_bit", [1, 3])
def test_a_sensor_that_names_no_gateway_is_judged_by_its_values(
        cluster: Cluster, make_device: MakeDevice, volts_per_bit: int) -> None:
    """As one from an earlier version is, which the other of a pair hears at another address."""
    first, second = make_device(), make_device()
    second.state = (Layout(volts_per_bit=volts_per_bit), 0)
    pair = 'slot = "pair"\nstandby = true\n'
    former = start(cluster, pair + listing(first), "a.toml")
    north = sensors(cluster)["North"]
    cluster("sensors", "North", "--add", ",".join(each["name"] for each in north["channels"]),
            *(f"--tag={key}={value}" for key, value in north["tags"].items() if key != "gateway"))
    assert "gateway" not in sensors(cluster)["North"]["tags"]
    later = start(cluster, pair + listing(second), "b.toml")
    assert set(sensors(cluster)) == {"North", "North" if volts_per_bit == 1 else "North~2"}
    stop(later)
    stop(former)
    assert scales(cluster, "North") == {1}


def test_twins_of_one_address_keep_their_own_sensors(cluster: Cluster,
                                                     make_device: MakeDevice) -> None:
    """One device stands for twins on several networks, whose gateways never run together."""
    device = make_device()
    for slot, volts_per_bit, text, name in [
            ("a", 1, listing(device), "North"), ("b", 2, listing(device), "North~2"),
            ("b", 2, moving(device, device), "North~2"),  # It has a sensor of its own.
            ("c", 3, moving(device, device), "North~3"),  # It might be either of those.
            ("d", 2, moving(device, device, ', name = "North~2"'), "North~2")]:
        device.state = (Layout(volts_per_bit=volts_per_bit), 0)
        gateway = start(cluster, f'slot = "{slot}"\n{text}', f"{slot}.toml")
        wait_until_stored(cluster, name, device)
        stop(gateway)
    assert {name: scales(cluster, name) for name in sensors(cluster)} == {
        "North": {1}, "North~2": {2}, "North~3": {3}}


def test_a_device_keeps_its_sensor_as_it_moves(cluster: Cluster, make_device: MakeDevice) -> None:
    first, second, third = (make_device() for _ in range(3))
    for device, text, file in [(first, listing(first), "a.toml"),
                               (second, listing(second), "a.toml"),
                               (second, 'slot = "b"\n' + moving(second, second), "b.toml"),
                               (third, moving(third, second), "c.toml")]:
        since = len(device.sent)
        gateway = start(cluster, text, file)
        wait_until_stored(cluster, "North", device)
        until = len(device.sent) - 1
        assert stop(gateway)[0]["lost"] == 0
        assert list(sensors(cluster)) == ["North"]
        assert set(device.sent[since:until]) <= set(kept(cluster, "North"))


def test_frames_that_waited_in_the_gateway_call_for_no_more_lateness(
        make_cluster: Callable[..., Cluster], make_device: MakeDevice) -> None:
    cluster = make_cluster(groups=1)
    cluster("dataset", "set", "live", "--lateness", "2s")
    waiting, slow = make_device(), make_device(station="Slow", delay=3)
    cluster.down()
    gateway = cluster.spawn("gateway", settings(cluster, listing(waiting, slow)))
    wait_for_frames(waiting, 3 * RATE)
    # If it opened its stream before the frontier had passed them, they would all be saved.
    gateway.send_signal(signal.SIGSTOP)
    cluster.up()
    cluster("at", "now-2s", "--wait", "20s")
    gateway.send_signal(signal.SIGCONT)

    def advice() -> dict[str, str]:
        lines = cluster("status", expect=None).stdout.splitlines()
        found = {line.split()[0]: line for line in lines if " in all, by gateway" in line}
        return found if len(found) == 2 else {}

    found = eventually(advice)
    assert "--lateness" in found["Slow"] and "--lateness" not in found["North"]
    gateway.terminate()
