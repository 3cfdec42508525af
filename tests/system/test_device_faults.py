"""One bad device stops only itself, and whatever `gateway` hears is kept or counted."""

import json
import signal
import socket
import time
from datetime import datetime
from pathlib import Path

import pytest
from clocks import Clock
from gateways import (MakeDevice, assert_all_kept, checking, kept, listing, metric, number_of,
                      sensors, settings, start, stop, stored, wait_for_frames, with_metrics)
from harness import Cluster, eventually, pause_process, private_host
from pmu import RATE, Layout

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def test_each_bad_device_stops_only_itself(patient: Cluster, make_device: MakeDevice) -> None:
    good, twin, long = make_device(), make_device(), make_device(station="Long")
    twin.state, twin.skip = (Layout(volts_per_bit=3), 0), RATE
    absent = private_host()
    gateway = start(patient, with_metrics(patient, f"""devices = [
        "a..b", "{absent}", {{ listen = "192.0.2.1" }}, {{ adress = "x" }},
        {{ listen = "239.255.0.1", interface = "absent0" }},
        {{ address = "{long.address}", name = "{"n" * 5000}" }},
        "{good.address}", "{twin.address}"]"""))
    with checking(patient, good):
        wait_for_frames(twin)
        up = [metric(patient, "up", each) for each in ("a..b", absent, "192.0.2.1", good.address)]
        refused = [metric(patient, "refused", each)
                   for each in ("entry 4", long.address, twin.address, good.address)]
        assert (up, refused) == ([0, 0, 0, 1], [1, 1, 1, 0])
        causes = ["cannot look up a..b", "refused", "listen at 192.0.2.1", 'unknown key "adress"',
                  "no interface 'absent0'", "5000 bytes long", "give one of the devices a name"]
        eventually(lambda: all(map(patient("status", expect=None).stdout.__contains__, causes)))
        totals, _ = stop(gateway)
    assert list(sensors(patient)) == ["North"] and totals["lost"] >= 50


def test_a_device_slower_than_a_set_lateness_is_kept_as_late(cluster: Cluster,
                                                             make_device: MakeDevice) -> None:
    cluster("dataset", "set", "live", "--lateness", "700ms")
    quick, slow = make_device(), make_device(station="Slow", delay=1.5)
    gateway = start(cluster, listing(quick, slow))
    until = len(slow.sent)
    wait_for_frames(slow)
    _, log = stop(gateway)
    assert "dataset set live --lateness" in log and "lateness_raised" not in log
    assert stored(cluster, "North") and not stored(cluster, "Slow")
    assert_all_kept(cluster, slow, until)


@pytest.mark.parametrize("scheme", ["udp", "tcp"])
def test_one_that_never_answers_for_cfg2_is_started(patient: Cluster, make_device: MakeDevice,
                                                    scheme: str) -> None:
    device = make_device()
    device.shy = True
    gateway = start(patient, f'devices = ["{scheme}://{device.address}"]')
    eventually(lambda: "North" in sensors(patient))
    until = len(device.sent)
    stop(gateway)
    assert_all_kept(patient, device, until - 1)


@pytest.mark.parametrize("interface", ["lo", "127.0.0.1"])
def test_a_group_is_joined_on_the_interface_given(patient: Cluster, make_device: MakeDevice,
                                                  interface: str) -> None:
    device, group = make_device(), "239" + private_host()[3:]
    device.data_to, device.unasked = (group, 4713), True
    gateway = start(patient, f'interface = "{interface}"\ndevices = [{{ listen = "{group}" }}]')
    with checking(patient, device):
        wait_for_frames(device)
    stop(gateway)


def test_frames_heard_while_it_starts_and_restarts_are_kept(cluster: Cluster,
                                                            make_device: MakeDevice) -> None:
    device = make_device(delay=0.05)
    text = f'devices = ["udp://{device.address}", "{private_host()}"]'
    heard: set[int] = set()
    for _ in range(2):
        since = len(device.sent)
        gateway = start(cluster, text)
        heard.update(device.sent[since:-1])
        assert stop(gateway)[0]["lost"] == 0
        time.sleep(0.2)  # For the command to stop to reach the device.
    assert len(heard) > 4 * RATE and heard <= set(kept(cluster, "North"))


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_whole_run_with_the_cluster_down_loses_nothing(cluster: Cluster, make_device: MakeDevice,
                                                         how: signal.Signals) -> None:
    cluster.down()
    device = make_device()
    gateway = cluster.spawn("gateway", settings(cluster, listing(device)), "--json")
    wait_for_frames(device, RATE)
    until = len(device.sent) - 1
    if how == signal.SIGTERM:
        assert stop(gateway)[0]["kept"] >= until
    else:
        wait_for_frames(device, 2 * RATE)
        gateway.kill()
        gateway.wait()
    cluster.up()
    gateway = start(cluster, listing(device))
    assert_all_kept(cluster, device, until)
    stop(gateway)
    assert not list(cluster.dir.rglob("*.waiting"))


def test_a_change_of_channels_with_the_directory_down_stalls_nobody(
        cluster: Cluster, make_device: MakeDevice) -> None:
    for name in ("beside", "grid"):  # The second gets nodes 3 to 5, apart from the directory.
        cluster("dataset", "create", name, "--lateness", "2s")
    changing, other = make_device(), make_device(station="South")
    gateway = start(cluster, 'dataset = "grid"\n' + listing(changing, other))
    cluster("at", "now", "--dataset", "grid", "--wait", "60s")
    cluster("dataset", "set", "grid", "--lateness", "10m")  # A read that waits it out will fail.
    with cluster.paused(0), cluster.paused(1), checking(cluster, other, dataset="grid"):
        for analogs in (1, 2):
            changing.state = (Layout(analogs=analogs), 0)
            wait_for_frames(changing)
    cluster("dataset", "set", "grid", "--lateness", "2s")
    eventually(lambda: "North~3" in cluster("sensors", "--dataset", "grid").stdout)
    until = len(changing.sent) - 1
    totals, end = stop(gateway)[0], f"@{changing.sent[until] * 10**9 // RATE}"
    spans = [cluster(read, "now-5m", end, "--sensors", "North*", "--dataset", "grid", "--json",
                     *more).stdout
             for read, *more in (["range", "--wait", "60s"], ["late", "--all"])]
    numbers = sorted(number_of(json.loads(line)) for line in "".join(spans).splitlines())
    assert numbers[:until] == changing.sent[:until] and totals["lost"] == 0


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_stop_during_an_outage_loses_nothing(cluster: Cluster, make_device: MakeDevice,
                                               how: signal.Signals) -> None:
    device, spool = make_device(), cluster.dir / "elsewhere"
    text = f'spool = "{spool.name}"\nspool_bytes = "64 MB"\n' + listing(device)
    gateway = start(cluster, text)
    for node in cluster.nodes:
        cluster.kill(node)
    wait_for_frames(device, RATE)
    until = len(device.sent) - 1
    if how == signal.SIGTERM:
        totals = stop(gateway)[0]
        assert totals["kept"] >= RATE - 1 and totals["lost"] == 0
    else:
        wait_for_frames(device, 2 * RATE)
        gateway.kill()
        gateway.wait()
    assert any(path.is_file() for path in spool.rglob("*"))
    cluster.up()
    gateway = start(cluster, text)
    assert_all_kept(cluster, device, until)
    assert stop(gateway)[0]["kept"] == 0


def test_a_spool_that_cannot_be_written_stops_no_record(patient: Cluster,
                                                        make_device: MakeDevice) -> None:
    device = make_device()
    gateway = start(patient, 'spool = "gateway.toml/spool"\n' + listing(device))
    with checking(patient, device):
        wait_for_frames(device)
        eventually(lambda: "spool" in patient("status", expect=None).stdout)
        assert stop(gateway)[0]["lost"] == 0


def test_pauses_reject_nothing_as_future(patient: Cluster, make_device: MakeDevice) -> None:
    patient("dataset", "set", "live", "--max-skew", "20ms")
    devices = [make_device(station=f"S{number}", delay=0) for number in range(8)]
    gateway = start(patient, listing(*devices))
    with checking(patient, *devices):
        for _ in range(60):
            gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.06)
            gateway.send_signal(signal.SIGCONT)
            time.sleep(0.0002)  # It is still reading what came meanwhile.
        wait_for_frames(devices[0])
        assert stop(gateway)[0]["rejected"] == 0


def test_nor_do_they_while_the_wall_clock_is_past_the_kernels_stamps(
        patient: Cluster, make_device: MakeDevice) -> None:
    """So it is for the packets that have waited through a step forward."""
    device = make_device(delay=0)
    gateway = start(patient, listing(device), env=patient.env | Clock(patient.dir, 30).env)
    with checking(patient, device):
        for _ in range(3):
            gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.25)
            gateway.send_signal(signal.SIGCONT)
            wait_for_frames(device)
        assert stop(gateway)[0]["rejected"] == 0


def test_frames_that_gather_in_their_sockets_are_all_stored(patient: Cluster) -> None:
    devices = patient.spawn("simulate", "--c37118", private_host(), "--devices", 3, "--rate", 500)
    assert devices.stdout
    gateway = start(patient, "".join(devices.stdout.readline() for _ in range(5)))
    eventually(lambda: sensors(patient)["pmu-1"]["clock"]["delay_ns"])
    for _ in range(10):
        gateway.send_signal(signal.SIGSTOP)
        time.sleep(0.15)
        gateway.send_signal(signal.SIGCONT)
        time.sleep(0.1)
    totals = stop(gateway)[0]
    numbers = [round(datetime.fromisoformat(record["time"]).timestamp() * 500)
               for record in stored(patient, "pmu-1")]
    assert numbers == list(range(numbers[0], numbers[-1] + 1)) and len(numbers) > 1000
    assert totals["missing_frames"] == totals["lost"] == 0


def test_missing_reports_and_the_kernels_drops_are_counted(patient: Cluster,
                                                           make_device: MakeDevice) -> None:
    device, here = make_device(), private_host()
    device.data_to, device.unasked = (here, 4713), True
    gateway = start(patient, with_metrics(patient, f'devices = [{{ listen = "{here}" }}]'))
    device.skip = 7
    eventually(lambda: metric(patient, "missing_frames_total", here) == 7)
    assert abs(metric(patient, "last_frame_timestamp_seconds", here) - time.time()) < 60
    assert metric(patient, "clock_locked", here) == 1

    pause_process(gateway.pid)
    with socket.socket(type=socket.SOCK_DGRAM) as flood:
        for _ in range(1000):
            flood.sendto(bytes(60_000), (here, 4713))
    [drops] = [int(line.split()[-1]) for line in Path("/proc/net/udp").read_text().splitlines()
               if f" {socket.inet_aton(here)[::-1].hex().upper()}:1269 " in line]
    gateway.send_signal(signal.SIGCONT)
    eventually(lambda: metric(patient, "kernel_dropped_total", here) >= drops > 0)
    eventually(lambda: "the kernel has dropped" in patient("status", expect=None).stdout)
    assert stop(gateway)[0]["kernel_dropped"] >= drops


@pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
def test_a_step_of_the_wall_clock_loses_nothing(patient: Cluster, make_device: MakeDevice) -> None:
    device, clock = make_device(), patient.dir / "clock"
    clock.write_text("+0")
    gateway = start(patient, listing(device), env=patient.env | {
        "LD_PRELOAD": str(FAKETIME), "FAKETIME_TIMESTAMP_FILE": str(clock), "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1", "FAKETIME_CACHE_DURATION": "1",
        "ASAN_OPTIONS": "verify_asan_link_order=0"})
    with checking(patient, device):
        for step, word in [("-1h", "behind"), ("+1h", "ahead of")]:
            clock.with_suffix(".new").write_text(step)
            clock.with_suffix(".new").replace(clock)
            eventually(lambda: f"{word} the time" in patient("status", expect=None).stdout)
            wait_for_frames(device)
        assert stop(gateway)[0]["rejected"] == 0
