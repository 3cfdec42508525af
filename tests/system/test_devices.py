"""`gateway` and `probe`, against devices on loopback."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, Program, eventually, private_host
from pmu import CHANGING, RATE, SYNC_LOST, Device, Layout

MakeDevice = Callable[..., Device]


@pytest.fixture
def make_device() -> Iterator[MakeDevice]:
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            contextlib.closing(Device(private_host(), 4712, **options)))


@pytest.fixture
def patient(cluster: Cluster) -> Cluster:
    """On a busy machine a test's own devices stall, and their frames would rightly be late."""
    cluster("dataset", "set", "live", "--lateness", "5s")
    return cluster


def settings(cluster: Cluster, text: str) -> Path:
    path = cluster.dir / "gateway.toml"
    path.write_text(text)
    return path


def start(cluster: Cluster, text: str) -> subprocess.Popen[str]:
    gateway = cluster.spawn("gateway", settings(cluster, text), "--json")
    assert gateway.stdout and gateway.stderr
    assert "ready" in gateway.stdout.readline(), gateway.stderr.read()
    return gateway


def stop(gateway: subprocess.Popen[str]) -> tuple[Any, str]:
    gateway.terminate()
    out, log = gateway.communicate()
    assert gateway.returncode == 0, log
    return json.loads(out), log


def wait_for_frames(device: Device, count: int = 25) -> None:
    wanted = len(device.sent) + count
    eventually(lambda: len(device.sent) >= wanted)


def stored(cluster: Cluster, sensor: str, end: str = "now") -> list[Any]:
    done = cluster("range", "now-5m", end, "--sensors", sensor, "--json", "--wait", "60s")
    return [json.loads(line) for line in done.stdout.splitlines()]


def number_of(record: Any) -> int:
    return round(datetime.fromisoformat(record["time"]).timestamp() * RATE)


def assert_none_missing(records: list[Any], device: Device, since: int, until: int) -> None:
    """The records are an unbroken run of what was sent, which covers sent[since:until]."""
    numbers = [number_of(record) for record in records]
    first = device.sent.index(numbers[0])
    assert numbers == device.sent[first:first + len(numbers)]
    assert first <= since and first + len(numbers) >= until


@contextlib.contextmanager
def checking(cluster: Cluster, *devices: Device) -> Iterator[None]:
    """Every frame that the devices send meanwhile must be stored once, with its values."""
    since = [len(device.sent) for device in devices]
    yield
    until = [len(device.sent) for device in devices]
    end = f"@{time.time_ns()}"
    for device, first, last in zip(devices, since, until):
        records = stored(cluster, device.state[0].station, end)
        assert_none_missing(records, device, first, last - RATE // 5)
        for record in records:
            assert record["values"] == {"VA.mag": number_of(record) % 0x10000, "VA.angle": -1.5,
                                        "frequency": 50.025, "rocof": 0}


def test_a_list_of_addresses_is_enough(cluster: Cluster, make_device: MakeDevice) -> None:
    quick, slow = make_device(delay=0.02), make_device(station="South", delay=0.08)
    gateway = start(cluster, f'devices = ["{quick.address}", "udp://{slow.address}"]')
    wait_for_frames(slow, 50)
    totals, log = stop(gateway)
    assert "lateness_raised" in log and slow.address in log
    late = cluster("late", "--json").stdout.splitlines()
    assert totals["rejected"] == len(late)
    for device in (quick, slow):
        name = device.state[0].station
        refused = [record for record in map(json.loads, late) if record["sensor"] == name]
        records = sorted(stored(cluster, name) + refused, key=number_of)
        assert_none_missing(records, device, len(device.sent), 0)
        assert len(records) >= 40 > 2 * len(refused)


def test_every_way_of_sending_loses_nothing(patient: Cluster, make_device: MakeDevice) -> None:
    tcp, udp, mixed, other, unasked = devices = [make_device(station=name) for name in "ABCDE"]
    here = private_host()
    mixed.data_to = other.data_to = (here, 4713)
    unasked.data_to, unasked.unasked, tcp.only_own_id = (here, 4714), True, True
    gateway = start(patient, f"""devices = [
        "{tcp.address}/241", "udp://{udp.address}",
        {{ address = "{mixed.address}", listen = "{here}:4713" }},
        {{ address = "udp://{other.address}", listen = "{here}:4713" }},
        {{ listen = "{here}:4714" }}]""")
    with checking(patient, *devices):
        wait_for_frames(tcp, 50)
        assert stop(gateway)[0]["rejected"] == 0


def test_damage_hanging_up_and_a_lost_replica_cost_no_frame(patient: Cluster,
                                                            make_device: MakeDevice) -> None:
    device = make_device()
    gateway = start(patient, f'devices = ["{device.address}"]')
    with checking(patient, device):
        device.damage_next = True
        wait_for_frames(device)
        device.hang_up = True
        wait_for_frames(device)
        patient.kill(0)
        patient.kill(3)
        wait_for_frames(device)
        totals, log = stop(gateway)
    assert (totals["damaged_frames"], totals["rejected"]) == (1, 0)
    assert "it closed the connection" in log


def test_a_change_of_configuration_mid_stream(patient: Cluster, make_device: MakeDevice) -> None:
    device = make_device()
    gateway = start(patient, f'devices = ["{device.address}"]')
    since = len(device.sent)
    for state in [(Layout(), CHANGING), (Layout(volts_per_bit=2), 0),
                  (Layout(analogs=1), SYNC_LOST)]:
        device.state = state
        wait_for_frames(device)
    eventually(lambda: "North~2" in patient("sensors").stdout)
    wait_for_frames(device)
    until = len(device.sent) - RATE // 5
    stop(gateway)
    before, after = stored(patient, "North"), stored(patient, "North~2")
    assert_none_missing(before + after, device, since, until)
    changed = max(i for i, record in enumerate(before) if "device=0x0400" in record["flags"])
    for i, record in enumerate(before):
        scale = 1 if i <= changed else 2
        assert record["values"]["VA.mag"] == number_of(record) % 0x10000 * scale
    assert all(record["values"]["A0"] == 1.5 and "unlocked" in record["flags"] for record in after)


def test_a_standby_takes_over_and_nothing_is_doubled(patient: Cluster,
                                                     make_device: MakeDevice) -> None:
    device = make_device()
    text = f'standby = true\ndevices = ["{device.address}"]'
    first, second = start(patient, text), start(patient, text)
    with checking(patient, device):
        first.send_signal(signal.SIGSTOP)
        wait_for_frames(device)
        first.send_signal(signal.SIGCONT)
        wait_for_frames(device)
        second.kill()
        wait_for_frames(device, 50)
        stop(first)


def test_a_pair_loses_nothing_when_paused_during_moves(patient: Cluster,
                                                       make_device: MakeDevice) -> None:
    devices = [make_device(), make_device(station="South")]
    text = f"standby = true\ndevices = {json.dumps([device.address for device in devices])}"
    pair = [start(patient, text), start(patient, text)]
    with checking(patient, *devices):
        for turn in range(6):
            patient("sensors", "North", "--move-to", (turn + 1) % 2)
            wait_for_frames(devices[0], 1 + turn * RATE // 6)  # They hear of it within a second.
            pair[turn % 2].send_signal(signal.SIGSTOP)
            with patient.paused(turn):
                wait_for_frames(devices[0], RATE // 2)
            pair[turn % 2].send_signal(signal.SIGCONT)
            wait_for_frames(devices[0], RATE // 2)
    assert patient("late", "--all", "--json").stdout == ""


def test_a_wild_clock_is_named_and_harms_nobody(patient: Cluster, make_device: MakeDevice) -> None:
    good, wild = make_device(), make_device(station="Wild")
    gateway = start(patient, f'devices = ["{good.address}", "{wild.address}"]')
    with checking(patient, good):
        for wild.clock_error in (365 * 86_400, -1_700_000_000, 0):
            wait_for_frames(wild)
        totals, log = stop(gateway)
    assert totals["rejected"] >= 40 and "Wild" in log and "future" in log and "late" in log
    numbers = [number_of(record) for record in stored(patient, "Wild")]
    assert len(numbers) >= 15 and numbers[-1] > good.sent[-1] - 60 * RATE


def test_the_settings_from_probe_correct_a_clock_years_behind(patient: Cluster,
                                                              make_device: MakeDevice) -> None:
    device = make_device()
    device.clock_error = -500_000_000
    report = patient.json("probe", device.address, "--seconds", 0.3, "--json")
    gateway = start(patient, report["settings"])
    wait_for_frames(device, 150)
    stop(gateway)
    assert "corrected" in stored(patient, "North")[-1]["flags"]


def test_refuses_a_lateness_that_an_operator_set_too_short(cluster: Cluster,
                                                           make_device: MakeDevice) -> None:
    cluster("dataset", "set", "live", "--lateness", "10ms")
    path = settings(cluster, f'devices = ["{make_device(delay=0.08).address}"]')
    error = cluster("gateway", path, expect=8).stderr
    assert "10ms" in error and "dataset set live --lateness" in error


def test_refuses_two_devices_that_cannot_be_told_apart(cluster: Cluster,
                                                       make_device: MakeDevice) -> None:
    path = settings(cluster, f'devices = ["{make_device().address}", "{make_device().address}"]')
    assert "give one of the devices a name" in cluster("gateway", path, expect=1).stderr


@pytest.mark.parametrize("text, cause", [
    ('devices = []', "gateway.toml:1: there must be a list"),
    ('\ndevices = ["a:4712/x"]', "gateway.toml:2: 'a:4712/x' is not"),
    ('[[devices]]\nadress = "a"', 'gateway.toml:2: unknown key "adress"'),
    ('[[!', "gateway.toml:1"),
    ('devices = ["a", "tcp://a:4712"]', "listed twice"),
])
def test_bad_settings_name_their_line(freezeframe: Program, tmp_path: Path, text: str,
                                      cause: str) -> None:
    (tmp_path / "gateway.toml").write_text(text)
    assert cause in freezeframe("gateway", tmp_path / "gateway.toml", "--cluster", "none",
                                expect=1).stderr


def test_probe_reports_channels_delay_and_clock(freezeframe: Program,
                                                make_device: MakeDevice) -> None:
    device = make_device(delay=0.05)
    report = freezeframe.json("probe", f"udp://{device.address}", "--seconds", 0.3, "--json")
    assert [channel["name"] for channel in report["pmus"][0]["channels"]] == [
        "VA.mag", "VA.angle", "frequency", "rocof"]
    assert report["delay_ms"]["min"] >= 50 and report["locked"] and report["rate"] == RATE
    assert f'address = "udp://{device.address}/241"' in report["settings"]

    device.clock_error, device.state = 3600, (Layout(), SYNC_LOST)
    text = freezeframe("probe", device.address, "--seconds", 0.3).stdout
    assert "NOT locked" in text and "ahead" in text and 'clock = "tracked"' in text


def test_probe_says_why_it_hears_nothing(freezeframe: Program, make_device: MakeDevice) -> None:
    assert "refused" in freezeframe("probe", private_host(), expect=5).stderr
    device = make_device()
    device.only_own_id = True
    assert "IDCODE" in freezeframe("probe", device.address, expect=5).stderr
