"""`gateway` and `probe`, against devices on loopback."""

import json
import signal
from pathlib import Path

import pytest
from gateways import (MakeDevice, assert_none_missing, checking, listing, number_of, start, stop,
                      stored, wait_for_frames)
from harness import Cluster, Program, eventually, pause_process, private_host
from pmu import CHANGING, RATE, SYNC_LOST, Layout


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
    text = f'slot = "pair"\nstandby = true\ndevices = ["{device.address}"]'
    first, second = start(patient, text), start(patient, text)
    with checking(patient, device):
        pause_process(first.pid)
        wait_for_frames(device)
        first.send_signal(signal.SIGCONT)
        wait_for_frames(device)
        second.kill()
        wait_for_frames(device, 50)
        stop(first)


def test_a_pair_loses_nothing_when_paused_during_moves(patient: Cluster,
                                                       make_device: MakeDevice) -> None:
    devices = [make_device(), make_device(station="South")]
    text = f'slot = "pair"\nstandby = true\n{listing(*devices)}'
    pair = [start(patient, text), start(patient, text)]
    with checking(patient, *devices):
        for turn in range(6):
            patient("sensors", "North", "--move-to", (turn + 1) % 2)
            wait_for_frames(devices[0], 1 + turn * RATE // 6)  # They hear of it within a second.
            pause_process(pair[turn % 2].pid)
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


@pytest.mark.parametrize("text, cause", [
    ('devices = []', "gateway.toml:1: there must be a list"),
    ('\ndevices = ["a:4712/x"]', "gateway.toml:2: 'a:4712/x' is not"),
    ('[[devices]]\nadress = "a"', 'gateway.toml:2: unknown key "adress"'),
    ('[[!', "gateway.toml:1"),
    ('devices = ["a", "tcp://a:4712"]', "listed twice"),
    ('devices = ["a"]\nspool_bytes = "2 pints"', 'gateway.toml:2: "spool_bytes" is a size'),
    ('devices = [{ address = "a", from = "b" }]', 'need "listen"'),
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


def test_a_second_signal_does_not_cut_a_stop_short(cluster: Cluster,
                                                   make_device: MakeDevice) -> None:
    gateway = start(cluster, f'devices = ["{make_device().address}"]')
    for each in (signal.SIGSTOP, signal.SIGINT, signal.SIGTERM, signal.SIGCONT):
        gateway.send_signal(each)
    assert json.loads(gateway.communicate()[0])["state"] == "stopped" and gateway.returncode == 0
