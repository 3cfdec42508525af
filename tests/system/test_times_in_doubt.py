"""A time is good only if an independent clock bears it out. Otherwise its span is in doubt."""

import time
from pathlib import Path
from typing import Any

import pytest
from clocks import Clock
from gateways import listing, number_of, sensors
from harness import Cluster, eventually
from nodes import paused
from pmu import RATE as PMU_RATE
from scripted_pmu import Counting
from site_gateway import Gateway, final_records, late_log
from substation import Publisher, sample, sampled
from test_arrivals import boot_again, start_in_an_outage
from test_substation import RATE, SAMPLES, STEP, bus, send_for
from usage import SECOND, nanos

__all__ = ["bus"]


def unmarked(cluster: Cluster, records: list[Any]) -> list[Any]:
    """Those that are neither bad data nor in a span in doubt."""
    spans = {name: [[nanos(end) for end in span.split("/")]
                    for span in sensor["tags"].get("in_doubt", "").split(",") if span]
             for name, sensor in sensors(cluster).items()}
    return [each for each in records if "bad_data" not in each["flags"] and not any(
        first <= nanos(each["stamp"]) <= last for first, last in spans[each["sensor"]])]


def send_seconds(bus: Publisher) -> None:
    """Each sample's values are its true second."""
    def report(count: int) -> list[bytes]:
        second = (time.time_ns() - count * STEP + SECOND // 4) // SECOND
        return [sampled(sample(count, values=[second] * 8))]

    bus.report = report


def all_samples(cluster: Cluster) -> list[Any]:
    shown = "--channels", "Ia", "--counts"
    return [*final_records(cluster, *shown), *late_log(cluster, *shown)]


def misplaced(records: list[Any]) -> list[Any]:
    return [each for each in records if nanos(each["time"]) // SECOND != each["values"]["Ia"]]


@pytest.mark.parametrize("error_s, setting", [(-1, "rate = 4000"), (-5, "")])
def test_samples_get_their_second_from_the_nodes(isolated: Cluster, bus: Publisher, error_s: int,
                                                 setting: str) -> None:
    send_seconds(bus)
    gateway = Gateway(isolated, SAMPLES + setting, env=Clock(isolated.dir, error_s).env)
    send_for(bus, 1)
    gateway.stop()
    records = all_samples(isolated)
    assert len(unmarked(isolated, records)) > RATE and misplaced(records)[:3] == []
    assert "in_doubt" not in sensors(isolated)["MU"]["tags"]


def test_samples_that_a_wrong_clock_timed_in_an_outage_are_in_doubt(isolated: Cluster,
                                                                    bus: Publisher) -> None:
    send_seconds(bus)
    text = 'slot = "bay"\n' + SAMPLES + "rate = 4000"
    Gateway(isolated, text).stop()
    with paused(isolated):
        gateway = Gateway(isolated, text, wait=False, env=Clock(isolated.dir, -5).env)
        eventually(gateway.spool_files)
    eventually(lambda: "in_doubt" in sensors(isolated)["MU"]["tags"])
    gateway.stop()
    wrong = misplaced(all_samples(isolated))
    assert wrong and unmarked(isolated, wrong)[:3] == []
    assert "in_doubt" in isolated.run("late", "--all").stderr


def test_an_import_of_their_spool_marks_them(isolated: Cluster, bus: Publisher) -> None:
    send_seconds(bus)
    text = 'slot = "bay"\n' + SAMPLES + "rate = 4000"
    Gateway(isolated, text).stop()
    with paused(isolated):
        gateway = Gateway(isolated, text, wait=False, env=Clock(isolated.dir, -5).env)
        eventually(gateway.spool_files)
        gateway.stop()
    isolated("import", *gateway.spool_files(), "--dataset", "kept")
    wrong = misplaced(final_records(isolated, "--dataset", "kept", "--channels", "Ia", "--counts"))
    assert wrong and all("bad_data" in each["flags"] for each in wrong)


def test_frames_of_a_fast_gateway_and_a_fast_device_are_in_doubt(trio: Cluster,
                                                                 counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    counting.ahead = PMU_RATE
    Gateway(trio, listing(counting), env=Clock(trio.dir, 1).env)
    eventually(lambda: all("in_doubt" in each["tags"] for each in sensors(trio).values()))
    # Nodes that are so far behind may close its stream, and the frames are then late.
    assert unmarked(trio, eventually(lambda: [*final_records(trio), *late_log(trio)])) == []


def test_so_are_those_of_a_gateway_of_the_library(trio: Cluster, tmp_path: Path) -> None:
    scenario = tmp_path / "load.toml"
    scenario.write_text("readers = []\ncluster = {groups = 1, gateways = 1}\n"
                        "sensors = [{count = 3, rate = 100.0}]\n")
    trio.spawn("simulate", scenario, "--seconds", 60, env={**trio.env, **Clock(trio.dir, 1).env})
    eventually(lambda: sum("in_doubt" in each["tags"] for each in sensors(trio).values()) == 3)


@pytest.mark.parametrize("has_sensor", [True, False])
def test_frames_that_waited_through_a_reboot_are_in_doubt(
        trio: Cluster, counting: Counting, monkeypatch: pytest.MonkeyPatch,
        has_sensor: bool) -> None:
    """Without a sensor they wait in other files than the spool's."""
    trio("dataset", "set", "live", "--lateness", "250ms")
    text = 'slot = "site"\n' + listing(counting)

    def run_and_leave_nothing() -> bool:
        """What it left in the spool would show, by a confirmed clock, when this boot began."""
        gateway = Gateway(trio, text)
        gateway.stop()
        return not gateway.spool_files()

    if has_sensor:
        eventually(run_and_leave_nothing)
    counting.wait_for_links(0)
    first = len(counting.sent)
    with paused(trio):
        unconfirmed = start_in_an_outage(trio, counting, text)
        count = len(counting.sent)
        eventually(lambda: len(counting.sent) > count + 2 * PMU_RATE)
        unconfirmed.stop()
    # By their numbers, since a device that is behind gives the next run frames of these times too.
    counting.wait_for_links(0)
    sent = set(counting.sent[first:])
    boot_again(trio, monkeypatch)
    Gateway(trio, text)
    eventually(lambda: all("in_doubt" in each["tags"] for each in sensors(trio).values()))

    def are_stored_and_marked() -> bool:
        waited = [each for each in [*final_records(trio), *late_log(trio)]
                  if number_of(each) in sent]
        return len(waited) >= 2 * PMU_RATE and not unmarked(trio, waited)

    eventually(are_stored_and_marked)
