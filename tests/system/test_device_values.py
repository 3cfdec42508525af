"""A stored value is its own device's, read by the configuration under which it was sent."""

import collections
import contextlib
import select
import socket
import struct
import time
from collections.abc import Iterator
from typing import Any

import pytest
from gateways import listing, number_of, sensors, settings
from harness import Cluster, eventually, private_host
from namespaces import host_named
from pmu import CHANGING, RATE, frame
from scripted_pmu import (Counting, Pmu, Scripted, config, data, each_report, magnitude,
                          report_now, sending_unasked)
from site_gateway import Gateway, final_records
from usage import archived, import_text, now

VOLTS = 60_000


@pytest.fixture
def cluster(trio: Cluster) -> Cluster:
    trio("dataset", "set", "live", "--lateness", "2s")
    return trio


def wrong_volts(records: list[Any]) -> dict[int, int]:
    """With how often each is there."""
    return dict(collections.Counter(each for each in map(magnitude, records) if each != VOLTS))


@contextlib.contextmanager
def crowd(hosts: list[str], target: tuple[str, int], own_ids: bool) -> Iterator[None]:
    """The device at hosts[n] is the station S<n>, and sends 1000 + n."""
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in hosts]
        for each, host in zip(sockets, hosts):
            each.bind((host, 0))

        def send(number: int) -> None:
            for n, each in enumerate(sockets):  # Their paths' delays are spread over a period.
                while time.time() < (number + n / len(hosts)) / RATE + 0.02:
                    time.sleep(0.00005)
                stream = n + 1 if own_ids else 1
                if number % 25 == 0:
                    each.sendto(config(Pmu(f"S{n}"), stream=stream), target)
                each.sendto(data(number, (0, 1000 + n), stream=stream), target)

        with each_report(send):
            yield


@pytest.mark.parametrize("own_ids", [False, True], ids=["factory-ids", "own-ids"])
def test_devices_that_share_a_port_are_not_mixed(cluster: Cluster, own_ids: bool) -> None:
    network = private_host().rsplit(".", 1)[0]
    hosts = [f"{network}.{number + 1}" for number in range(200)]
    text = "devices = [\n%s]\n" % "".join(
        f'{{ listen = "{cluster.host}:4713", from = "{host}" }},\n' for host in hosts)
    with crowd(hosts, (cluster.host, 4713), own_ids):
        for _ in range(10):
            began, gateway = now(), Gateway(cluster, text)
            time.sleep(1.5)
            gateway.stop()
            stored = {(each["sensor"], magnitude(each))
                      for each in final_records(cluster, "--with-late", since=began)}
            assert stored == {(f"S{n}", 1000 + n) for n in range(len(hosts))}


@pytest.mark.parametrize("version", [2, 1])
def test_overlapping_changes_in_a_concentrator_are_each_followed(
        cluster: Cluster, version: int) -> None:
    start = 1 << 62
    # As of 2011 East's bit falls at its change; as of 2005 it rises then.
    east_from, west_from, change_at = (0, 2, 3) if version == 2 else (1, 0, 1)
    changed = False

    def stat(number: int, from_s: int) -> int:
        return CHANGING * (0 <= number - start - from_s * RATE < 3 * RATE)

    def report(number: int, _: int) -> bytes:
        nonlocal changed
        changed = number >= start + change_at * RATE
        return data(number, (stat(number, east_from), VOLTS // (4 if changed else 2)),
                    (stat(number, west_from), VOLTS // 2), version=version)

    def describe() -> bytes:
        return config(Pmu("East", 1, 4 if changed else 2, changed), Pmu("West", 2, 2),
                      version=version)

    with Scripted(report, describe) as device:
        gateway = Gateway(cluster, listing(device))
        start = report_now() + 10
        time.sleep(7)
        gateway.stop()

    east = final_records(cluster, "--sensors", "East*")
    assert len(east) > 5 * RATE
    assert wrong_volts(east) == {}


def test_a_udp_device_that_restarts_is_asked_for_its_configuration(cluster: Cluster) -> None:
    restart, client = 1 << 62, None
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind((cluster.host, 4713))

        def serve(number: int) -> None:
            nonlocal client
            down, scale = 0 <= number - restart < 1.5 * RATE, 4 if number >= restart else 2
            while select.select([udp], [], [], 0)[0]:
                command, sender = udp.recvfrom(18)
                if command[15] == 5 and not down:
                    udp.sendto(config(Pmu("North", 1, scale, scale), stream=1), sender)
                client = sender if command[15] == 2 else client
            client = None if down else client
            if client:
                udp.sendto(data(number, (0, VOLTS // scale), stream=1), client)

        with each_report(serve):
            gateway = Gateway(cluster, f'devices = ["udp://{cluster.host}:4713/1"]')
            restart = report_now() + 10
            time.sleep(7)
            gateway.stop()

    after = [each for each in final_records(cluster, "--with-late") if number_of(each) > restart]
    assert after
    assert wrong_volts(after) == {}


@pytest.mark.parametrize("version, has_first_config", [(2, False), (1, True)],
                         ids=["begun-in-mid-stream", "version-1-frames"])
def test_a_captures_frames_are_not_read_by_a_later_scale(
        cluster: Cluster, version: int, has_first_config: bool) -> None:
    first = 1_580_551_205 * RATE
    old = [config(Pmu("North", 1, 2), version=version)] * has_first_config
    old += [data(first + n, (CHANGING * (n >= 50), VOLTS // 2), version=version)
            for n in range(3050)]
    new = [data(first + n, (0, VOLTS // 4), version=version) for n in range(3050, 3100)]
    new.insert(2, config(Pmu("North", 1, 4, 1), version=version))

    import_text(cluster, "stream.bin", b"".join(old + new), "--dataset", "capture", expect=None)
    assert wrong_volts(archived(cluster, "capture")) == {}  # Leaving them out is right too.


def test_held_frames_are_not_read_by_a_later_scale(cluster: Cluster) -> None:
    change = report_now() + 4 * RATE

    def frames(number: int) -> list[bytes]:
        described = [config(Pmu("North", 1, 4, 1))] * (number > change and number % RATE == 2)
        report = (CHANGING, VOLTS // 2) if number < change else (0, VOLTS // 4)
        return [*described, data(number, report)]

    with sending_unasked(frames) as entry:
        gateway = Gateway(cluster, f"devices = [{entry}]")
        eventually(lambda: report_now() > change + 3 * RATE)
        gateway.stop()

    assert final_records(cluster)
    assert wrong_volts(final_records(cluster, "--with-late")) == {}


def test_a_late_cfg3_prevails_after_a_restart(cluster: Cluster) -> None:
    cfg2 = frame(3, struct.pack(">IH16s5H16sIHHh", 10**6, 1, b"North".ljust(16), 1, 1, 0, 1, 0,
                                b"MW".ljust(16), 1, 1, 0, RATE))
    cfg3 = frame(5, struct.pack(">HIH6pH16x4H3p2f12xc8xHHh", 0, 10**6, 1, b"North", 1, 1, 0, 1, 0,
                                b"MW", 0.5, 0, b"P", 1, 0, RATE))

    def frames(number: int) -> list[bytes]:
        return ([cfg2] * (number % 100 == 0) + [cfg3] * (number % 100 == 5)
                + [frame(0, struct.pack(">Hhhh", 0, 0, 0, 400), number)])

    with sending_unasked(frames) as entry:
        for _ in range(2):
            time.sleep((0.5 - time.time()) % 2)
            began, gateway = now(), Gateway(cluster, f"devices = [{entry}]")
            time.sleep(3)
            gateway.stop()

    stored = final_records(cluster, "--with-late", "--sensors", "North", since=began)
    assert {each["values"]["MW"] for each in stored} == {200}


class Substations:
    """Two with the same private address, and a PMU with the factory's station and id."""

    VOLTS = {"alpha": 1000, "bravo": 2000}

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._volts: dict[int, int] = {}  # By link.
        self._starting = ""
        self.device = Scripted(self._report, lambda: config(Pmu("PMU")))

    def _report(self, number: int, link: int) -> bytes:
        return data(number, (0, self._volts.setdefault(link, self.VOLTS[self._starting])))

    def start(self, name: str, text: str = "") -> Gateway:
        self._starting = name
        with host_named(name):
            gateway = Gateway(self._cluster, text + listing(self.device), name)
        time.sleep(2)
        return gateway


@pytest.fixture
def substations(cluster: Cluster) -> Iterator[Substations]:
    made = Substations(cluster)
    with made.device:
        yield made


def whose(cluster: Cluster, since: str = "@1") -> set[tuple[str, int]]:
    return {(each["sensor"], magnitude(each))
            for each in final_records(cluster, "--with-late", since=since)}


def test_a_twin_is_not_taken_for_a_device_that_moved(
        cluster: Cluster, substations: Substations) -> None:
    substations.start("alpha", 'slot = "alpha"\n').stop()
    time.sleep(2)
    for gateway in [substations.start(name, f'slot = "{name}"\n') for name in ("bravo", "alpha")]:
        gateway.stop()
    assert whose(cluster) == {("PMU", 1000), ("PMU~2", 2000)}


def test_twins_with_default_slots_both_run(substations: Substations) -> None:
    alpha = substations.start("alpha")
    substations.start("bravo")
    assert alpha.process.poll() is None, alpha.log()


@pytest.mark.parametrize("text, flags", [("standby = true\n", []), ("", ["--standby"])],
                         ids=["key", "flag"])
def test_a_pair_needs_a_slot(cluster: Cluster, text: str, flags: list[str]) -> None:
    """Its addresses cannot stand for one, since another substation may have the same."""
    file = settings(cluster, f'{text}devices = ["{cluster.host}:4712"]')
    said = cluster("gateway", file, *flags, expect=1).stderr
    assert "a pair needs a `slot`" in said
    assert f'slot = "devices-at-{cluster.host}:4712"' in said


@pytest.mark.parametrize("first", ["", 'slot = "alpha"\nstandby = true\n'], ids=["lone", "pair"])
def test_a_standby_does_not_join_another_substations_gateway(
        cluster: Cluster, substations: Substations, first: str) -> None:
    alpha = substations.start("alpha", first)
    bravo = substations.start("bravo", 'slot = "bravo"\nstandby = true\n')
    alpha.stop()
    time.sleep(2)
    bravo.stop()
    assert whose(cluster) == {("PMU", 1000), ("PMU~2", 2000)}


def test_a_former_slot_gives_no_sensor_that_another_substation_writes_under_it(
        cluster: Cluster, substations: Substations) -> None:
    shared = 'slot = "shared"\nstandby = true\n'
    alpha = substations.start("alpha", shared)
    substations.start("bravo", shared).stop()  # It only stands by.
    since = now()
    for _ in range(2):
        substations.start("bravo", 'slot = "bravo"\nstandby = true\n').stop()
    alpha.stop()
    assert whose(cluster, since) == {("PMU", 1000), ("PMU~2", 2000)}


def test_a_pair_that_changes_its_slot_in_turn_keeps_its_sensor_and_every_frame(
        cluster: Cluster, counting: Counting) -> None:
    def start(name: str, slot: str) -> Gateway:
        return Gateway(cluster, f'slot = "{slot}"\nstandby = true\n{listing(counting)}', name)

    pair = {name: start(name, "old") for name in ("one", "other")}
    for name in pair:
        pair[name].stop()
        pair[name] = start(name, "new")
    time.sleep(1)
    counting.hush()
    for gateway in pair.values():
        gateway.stop()
    assert set(sensors(cluster)) == {"North"}
    kept = set(map(magnitude, final_records(cluster, "--with-late")))
    assert kept == set(range(min(kept), len(counting.sent)))
