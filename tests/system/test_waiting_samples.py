"""Sampled Values that wait, in the kernel or for their rate, are kept or reported lost (P11)."""

import contextlib
import subprocess
import time
from collections.abc import Iterator

import pytest
from harness import Cluster, eventually
from nodes import dead
from site_gateway import Gateway
from substation import Publisher, sample, sampled
from usage import SECOND, nanos, now, rows

RATE = Publisher.RATE


def samples_on(interface: str, more: str = "") -> str:
    return f'slot = "bay"\n[[devices]]\nprotocol = "sv"\ninterface = "{interface}"\n{more}\n'


@pytest.fixture
def bus(isolated: Cluster) -> Iterator[Publisher]:
    """It is heard on `tap`. Nothing is on `spare`."""
    for near, far in ("bus", "tap"), ("unused", "spare"):
        for command in f"add {near} type veth peer name {far}", f"set {near} up", f"set {far} up":
            subprocess.run(["ip", "link", *command.split()], check=True)
    with contextlib.closing(Publisher("bus")) as publisher:
        yield publisher


def send_marked(bus: Publisher, counts: range) -> None:
    """Each has its count for a value, which no other sample has in two channels."""
    for count in counts:
        bus.send(sampled(sample(count, values=[count] * 8)))


def marked(cluster: Cluster) -> set[int]:
    """Those that are stored, or in the late log."""
    found = [*rows(cluster, "range", "@1", "now"), *rows(cluster, "late", "--all")]
    return {round(each["values"]["Ia"] * 1000) for each in found
            if each["values"]["Ia"] == each["values"]["Ib"] == each["values"]["Ic"]}


def test_a_reload_reads_the_interface_that_it_leaves(isolated: Cluster, bus: Publisher) -> None:
    spare = '[[devices]]\nprotocol = "sv"\ninterface = "spare"'
    gateway = Gateway(isolated, samples_on("tap", f"rate = {RATE}\n{spare}"))
    bus.report = lambda count: [sampled(sample(count))]
    eventually(lambda: "sensor_admitted" in gateway.log())
    bus.report = None
    with gateway.paused():
        filler = sampled(*[sample(0, "other")] * 8)
        for _ in range(50_000):
            bus.send(filler)
        send_marked(bus, range(3000, 3100))
        gateway.ask_to_reload(samples_on("spare"))
    eventually(lambda: marked(isolated) == set(range(3000, 3100)), 30)


def test_a_reload_to_a_misspelt_interface_is_refused(isolated: Cluster, bus: Publisher) -> None:
    assert Gateway(isolated, samples_on("tap")).reload(samples_on("tpa")) == "reload_refused"


def test_a_reload_gives_a_stream_its_new_name(isolated: Cluster, bus: Publisher) -> None:
    bus.report = lambda count: [sampled(sample(count))]
    gateway = Gateway(isolated, samples_on("tap"))
    eventually(lambda: "sensor_admitted" in gateway.log())
    assert gateway.reload(samples_on("tap", 'name = "north"')) == "reloaded"
    eventually(lambda: '"north/MU"' in gateway.log(), 30)


@pytest.mark.parametrize("how", ["stop", "kill"])
def test_samples_that_await_their_rate_outlast_their_run(isolated: Cluster, bus: Publisher,
                                                         how: str) -> None:
    former = Gateway(isolated, samples_on("tap"))
    with former.paused():
        send_marked(bus, range(100, 200))
    if how == "stop":
        assert former.stop()["kept"] == 100
    else:
        eventually(lambda: sum(each.stat().st_size for each in former.folder.rglob("*.samples"))
                   > 100 * 64, 10)
        former.kill()
    bus.report = lambda count: [sampled(sample(count))]
    Gateway(isolated, samples_on("tap", f"rate = {RATE}"))
    bus.report = None
    eventually(lambda: marked(isolated) >= set(range(100, 160 if how == "kill" else 200)), 30)


def test_frames_that_are_given_up_are_logged_while_the_cluster_is_down(isolated: Cluster,
                                                                       bus: Publisher) -> None:
    gateway = Gateway(isolated, samples_on("tap"))
    with dead(isolated):
        send_marked(bus, range(100, 200))
        sent = nanos(now())
        spans = eventually(lambda: gateway.spans("frames_lost"), 30)
    assert spans[0].start <= sent


def test_a_kill_reports_the_frames_that_found_no_room(isolated: Cluster, bus: Publisher) -> None:
    text = samples_on("tap", f"rate = {RATE}")
    former = Gateway(isolated, text)
    wide = [sampled(sample(count, values=[count] * 170)) for count in range(RATE)]
    with dead(isolated):
        deadline = time.monotonic() + 100
        while "frames_lost" not in former.log():
            assert time.monotonic() < deadline
            for frame in wide:
                bus.send(frame)
        full = nanos(now())
        time.sleep(1)
        former.kill()
        for file in former.folder.rglob("*.running"):
            safe_through = int.from_bytes(file.read_bytes()[16:24], "little")
    assert full - 100 * SECOND < safe_through < full
