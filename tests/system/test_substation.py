"""A gateway hears Sampled Values and GOOSE over a virtual link, and reads its file again."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from gateways import assert_all_kept, listing, sensors, wait_for_frames
from harness import Cluster, eventually
from nodes import paused
from pmu import Device
from site_gateway import Gateway, final_records, late_log
from substation import PRP, VLAN, Publisher, breaker, counts_at, goose, sample, sampled, scl
from usage import SECOND, nanos, now, picture, rows

RATE = Publisher.RATE
STEP = SECOND // RATE
SAMPLES = '[[devices]]\nprotocol = "sv"\ninterface = "tap"\n'
STATES = '[[devices]]\nprotocol = "goose"\ninterface = "tap"\n'


def make_link() -> None:
    for command in ("add bus type veth peer name tap", "set bus up", "set tap up"):
        subprocess.run(["ip", "link", *command.split()], check=True)


@pytest.fixture
def bus(isolated: Cluster) -> Iterator[Publisher]:
    isolated("dataset", "set", "live", "--lateness", "1s")
    make_link()
    with contextlib.closing(Publisher("bus")) as publisher:
        yield publisher


def send_for(bus: Publisher, seconds: float) -> None:
    enough = bus.sent + seconds * RATE
    eventually(lambda: bus.sent >= enough)


def assert_whole(cluster: Cluster, start: str, end: str) -> None:
    """The final view has every sample of "MU" in that span, with its right time and counts."""
    records = rows(cluster, "range", start, end, "--sensors", "MU", "--channels", "??", "--counts")
    assert [(nanos(each["stamp"]), list(each["values"].values())) for each in records] == [
        (number * STEP, counts_at(number % RATE))
        for number in range(nanos(start) // STEP + 1, nanos(end) // STEP + 1)]


def reload(gateway: Gateway, text: str, outcome: str = "reloaded") -> None:
    before = gateway.log().count(outcome)
    (gateway.folder / "gateway.toml").write_text(text)
    gateway.process.send_signal(signal.SIGHUP)
    eventually(lambda: gateway.log().count(outcome) > before)


def test_every_sample_is_kept_once_through_bad_frames_and_an_outage(isolated: Cluster,
                                                                    bus: Publisher) -> None:
    bus.report = lambda count: [sampled(sample(count, synch=1), tags=VLAN),
                                sampled(sample(count, synch=1), trailer=PRP),
                                sampled(sample(count, "unwanted"))]
    gateway = Gateway(isolated, SAMPLES + 'streams = ["M*"]')
    start = now()
    with paused(isolated):
        for size in range(20, 100, 10):
            bus.send(sampled(sample(0), sender=9)[:size])
        send_for(bus, 0.5)
    assert_whole(isolated, start, now(0.1))
    totals = gateway.stop()
    assert [totals[name] for name in ("damaged_frames", "missing_frames", "lost")] == [8, 0, 0]
    assert "a frame from 02:00:00:00:07:09" in gateway.log()
    assert list(sensors(isolated)) == ["MU"]


def test_no_sample_behind_an_overflowed_queue_is_good_in_another_second(isolated: Cluster,
                                                                        bus: Publisher) -> None:
    def send_at(due: int, number: int) -> None:
        if (early := due - time.time_ns()) > 0:
            time.sleep(early / SECOND)
        bus.send(sampled(sample(number % RATE, values=[number - first] * 8)))

    Gateway(isolated, SAMPLES + "rate = 4000")
    first = time.time_ns() // STEP
    before, queued, live = (range(first + start, first + end)
                            for start, end in [(0, 2000), (2000, 3400), (7600, 14_000)])
    sent = [*before, *queued, *live]
    for number in before:
        send_at(number * STEP, number)
    for place, number in enumerate([*queued, *live]):
        send_at(max(number * STEP, live[0] * STEP + place * STEP // 2), number)

    def all_records() -> list[Any]:
        found = rows(isolated, "range", "@1", "now", "--with-late", "--channels", "Ia", "--counts")
        assert not [each for each in found if "bad_data" not in each["flags"]
                    and nanos(each["time"]) != (first + each["values"]["Ia"]) * STEP][:3]
        return found if len(found) == len(sent) else []

    assert sorted(first + each["values"]["Ia"] for each in eventually(all_records)) == sent


def test_a_pair_loses_no_sample_when_its_writer_is_killed(isolated: Cluster,
                                                          bus: Publisher) -> None:
    bus.report = lambda count: [sampled(sample(count))]
    first, _ = (Gateway(isolated, 'slot = "bay"\nstandby = true\n' + SAMPLES, name)
                for name in "ab")
    start = now()
    send_for(bus, 0.1)
    first.kill()
    assert_whole(isolated, start, now(0.5))


def test_namesakes_keep_their_own_sensors_through_a_restart(isolated: Cluster,
                                                            bus: Publisher) -> None:
    for order in ([1, 2], [2, 1]):
        bus.report = lambda count: [
            *(sampled(sample(count, values=[1000 * sender] * 8), sender=sender)
              for sender in order),
            sampled(sample(count, values=[3000] * 8), simulated=True)]
        gateway = Gateway(isolated, SAMPLES + "rate = 4000")
        eventually(lambda: len(picture(isolated, "now")) == 3)
        gateway.stop()
    found = {each["sensor"]: (each["min"], each["max"]) for each in
             rows(isolated, "summary", "@1", "now", "--channels", "Ia", "--with-late")}
    assert found.pop("MU~sim") == (3, 3)
    assert (sorted(found), sorted(found.values())) == (["MU", "MU~2"], [(1, 1), (2, 2)])


def test_a_stream_that_changes_its_channels_follows_only_its_own_sensor(isolated: Cluster,
                                                                        bus: Publisher) -> None:
    def follows() -> dict[str, str | None]:
        return {name: each["tags"].get("follows_sensor")
                for name, each in sensors(isolated).items()}

    def report(count: int) -> list[bytes]:
        return [sampled(sample(count, revision=len(values), values=values), sender=sender)
                for sender, values in units.items()]

    units = {1: [1] * 8}
    bus.report = report
    Gateway(isolated, SAMPLES + "rate = 4000")
    for count, units in enumerate([units, {1: [1] * 8, 2: [2] * 8}, {1: [1] * 8, 2: [2] * 4}], 1):
        eventually(lambda: len(follows()) == count)
    assert follows() == {"MU": None, "MU~2": None, "MU~3": "1"}


def test_a_unit_with_no_clock_is_corrected_and_not_rejected(isolated: Cluster,
                                                            bus: Publisher) -> None:
    bus.report = lambda count: [sampled(sample((count + 1600) % RATE, synch=0))]
    Gateway(isolated, SAMPLES + "rate = 4000")
    start = now()
    send_for(bus, 0.5)
    records = final_records(isolated, since=start)
    assert len(records) > RATE // 3
    assert all({"unlocked", "corrected"} <= set(each["flags"]) for each in records)
    assert not [each for each in late_log(isolated)
                if nanos(each["time"]) > nanos(start) + SECOND // 2]


def test_a_state_reaches_pictures_however_old_its_change(isolated: Cluster, bus: Publisher) -> None:
    def shown() -> list[Any]:
        return [(each["values"]["value1"], each["flags"]) for each in picture(isolated, "now")]

    isolated("dataset", "set", "live", "--lateness", "250ms")
    Gateway(isolated, STATES)
    long_ago = (time.time_ns() // SECOND - 10**7) * SECOND
    bus.send(goose(long_ago, 1, breaker(False)))
    eventually(lambda: shown() == [(False, ["device=0x8000"])])
    eventually(lambda: long_ago in [nanos(each["time"]) for each in late_log(isolated)])
    bus.send(goose(time.time_ns() + 3600 * SECOND, 2, breaker(True), 300))
    eventually(lambda: shown() == [(True, ["bad_data", "device=0xc000"])])
    bus.send(goose(time.time_ns(), 3, breaker(False)))
    eventually(lambda: [each["begins"] for each in rows(isolated, "events", "@1", "now")]
               == [True, False])


def test_what_the_kernel_drops_is_counted(isolated: Cluster, bus: Publisher) -> None:
    gateway = Gateway(isolated, STATES)
    junk = goose(0, 1, [])[:20].ljust(1500, b"\xff")
    with gateway.paused():
        for _ in range(10_000):
            bus.send(junk)
    eventually(lambda: "kernel_dropped" in gateway.log())
    totals = gateway.stop()
    assert totals["kernel_dropped"] + totals["damaged_frames"] == 10_000


def test_a_reload_leaves_no_gap(isolated: Cluster, bus: Publisher,
                                make_device: Callable[..., Device]) -> None:
    bus.report = lambda count: [sampled(sample(count)),
                                *[goose(0, 1, breaker(True))] * (count % 400 == 0)]
    device = make_device()
    pmu = f'[[devices]]\naddress = "{device.address}"\nname = "pmu"\n'
    gateway = Gateway(isolated, SAMPLES)
    start = now()
    (gateway.folder / "a.scd").write_text(scl())
    reload(gateway, SAMPLES + 'tags = { bay = "7" }\n' + STATES + 'scl = "a.scd"\n' + pmu)
    eventually(lambda: len(picture(isolated, "now")) == 3)
    assert picture(isolated, "now", "--sensors", "P1*")[0]["values"]["XCBR1.Tr.general"]
    assert sensors(isolated)["MU"]["tags"]["bay"] == "7"
    for mistake in ("devices = [", SAMPLES + 'scl = "none"\n' + pmu, 'slot = "b"\n' + SAMPLES):
        reload(gateway, mistake, "reload_refused")
    before = len(device.sent)
    reload(gateway, SAMPLES)
    eventually(lambda: not device._subscribers)
    if device.was_reset and len(device.sent) > before:
        device.sent.pop()  # It crossed the gateway's hanging up, and so reached nobody.
    sent = len(device.sent)
    reload(gateway, SAMPLES + pmu)
    eventually(lambda: len(device.sent) > sent)
    assert_all_kept(isolated, device, len(device.sent), "pmu")
    assert_whole(isolated, start, now(0.1))


def test_a_removed_pmus_unread_frames_are_kept(trio: Cluster,
                                               make_device: Callable[..., Device]) -> None:
    """Beside a slow device, the others' frames are left to gather in their sockets."""
    trio("dataset", "set", "live", "--lateness", "600ms")
    slow = make_device(delay=0.2)
    quick = [make_device(station=f"Bay{n}", delay=0.02 + n / 200) for n in range(4)]
    gateway = Gateway(trio, listing(slow, *quick))
    for device in quick:
        wait_for_frames(device)
    with contextlib.ExitStack() as stack:
        for device in quick:
            stack.enter_context(device.between_reports)
        sent = [len(device.sent) for device in quick]
        reload(gateway, listing(slow))
    for device, count in zip(quick, sent):
        assert_all_kept(trio, device, count)


def test_a_reload_keeps_a_pmus_connection(trio: Cluster,
                                          make_device: Callable[..., Device]) -> None:
    device = make_device()
    gateway = Gateway(trio, listing(device))
    connections = list(device._subscribers)
    reload(gateway, f'devices = [{{ address = "{device.address}", tags = {{ bay = "7" }} }}]')
    eventually(lambda: [each["tags"].get("bay") for each in sensors(trio).values()] == ["7"])
    assert list(device._subscribers) == connections
    assert gateway.stop()["missing_frames"] == 0


def test_a_simulated_substation_is_heard_on_an_interface_that_comes_late(isolated: Cluster) -> None:
    gateway = Gateway(isolated, SAMPLES + STATES)
    assert "there is no interface 'tap'" in gateway.log()
    make_link()
    isolated.spawn("simulate", "--sv", "bus", "--devices", 2, "--rate", 4800)
    streams = isolated.json("probe", "--interface", "tap", "--json")["streams"]
    rates = {"MU01": 4800, "MU02": 4800, "Relay01/LLN0$GO$Trip": 0}
    assert {each["sensor"]: each["rate"] for each in streams} == rates
    eventually(lambda: {each["sensor"] for each in picture(isolated, "now")} == set(rates))
