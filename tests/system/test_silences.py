"""A gap of a sensor with no rate holds none of its records, though its gateway's seal trailed."""

import time
from typing import Any

import pytest
from harness import Cluster, eventually
from usage import SECOND, Script, nanos, now, record, rows, save, shifted, sleep_until

LATENESS_S = 10


def gaps(cluster: Cluster, start: str, end: str) -> list[Any]:
    return [(gap["sensor"], nanos(gap["from"]), nanos(gap["to"]))
            for gap in rows(cluster, "gaps", start, end)]


def killed_after_saving(cluster: Cluster) -> tuple[str, list[str]]:
    """The stamp of `door`, and the later ones of `relay`. None is sealed."""
    for sensor in "door", "relay":
        cluster("sensors", sensor, "--add", "v")
    cluster("dataset", "set", "live", "--lateness", f"{LATENESS_S}s")
    time.sleep(LATENESS_S)  # The frontier falls back to it.
    script = Script(cluster)
    times = [now(tenths / 10 - 1) for tenths in range(10)]
    for each in times:
        script.send(record("door" if each == times[0] else "relay", time=each))
    assert [script.answer()["status"] for _ in times] == ["saved"] * len(times)
    script.process.kill()
    return times[0], times[1:]


def test_a_gap_begins_at_each_sensors_last_record(trio: Cluster) -> None:
    door, relay = killed_after_saving(trio)
    start, end = shifted(door, -20 * SECOND), shifted(relay[-1], SECOND)

    def check() -> None:
        assert gaps(trio, start, end) == [("door", nanos(door), nanos(end)),
                                          ("relay", nanos(relay[-1]), nanos(end))]
        amid = shifted(relay[4], 1000)
        assert gaps(trio, start, amid) == [("door", nanos(door), nanos(amid))]
        assert gaps(trio, start, shifted(door, -1)) == []
        assert "1 sensor had gaps, which `gaps` lists: door" in trio("at", amid).stderr
        assert "gaps" not in trio("range", start, amid, "--sensors", "relay").stderr

    check()
    for sensor in "door", "relay":
        save(trio, sensor)
    check()


@pytest.mark.parametrize("returns", [False, True])
def test_records_above_the_frontier_count(trio: Cluster, returns: bool) -> None:
    door, relay = killed_after_saving(trio)
    start, early = shifted(door, -20 * SECOND), shifted(door, -3 * SECOND)
    eventually(lambda: trio("at", early, expect=None).returncode == 0)
    if returns:  # Its floor is beneath those records.
        back = save(trio, "relay")
    first = gaps(trio, start, early)

    sleep_until(relay[-1], LATENESS_S)
    whole = gaps(trio, start, relay[-1])
    assert first == []
    assert whole == [("door", nanos(door), nanos(relay[-1]))]
    if returns:
        assert gaps(trio, relay[-1], back) == [(sensor, nanos(relay[-1]), nanos(back))
                                               for sensor in ("door", "relay")]


def test_a_gap_lasts_until_a_scripts_first_saved_record(trio: Cluster) -> None:
    gateway = Script(trio)
    gateway.save("door")
    start = gateway.save("relay")
    gateway.process.kill()
    eventually(lambda: len(gaps(trio, start, "now")) == 2)
    script = Script(trio)
    for sensor in "door", "relay":
        assert script.write(record(sensor, time="2020-01-01T00:00:00Z"))["status"] == "late"
    amid = now(0.1)
    during = gaps(trio, start, amid)
    assert [(name, end) for name, _, end in sorted(during)] == [
        ("door", nanos(amid)), ("relay", nanos(amid))]
    first = script.save("relay")
    script.save("relay")
    script.close()
    end = now(0.1)
    assert [(name, end) for name, _, end in sorted(gaps(trio, start, end))] == [
        ("door", nanos(end)), ("relay", nanos(first))]
    assert gaps(trio, start, amid) == during
    assert gaps(trio, first, end) == [("door", nanos(first), nanos(end))]


def test_a_gap_goes_on_through_a_scripts_move_of_its_sensor(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "other", "--lateness", "20ms")
    gateway = Script(trio)
    start = gateway.save("relay")
    gateway.process.kill()
    eventually(lambda: gaps(trio, start, "now"))
    trio("sensors", "relay", "--move-to-class", "other")
    end = save(trio, "relay")
    found = gaps(trio, start, end)
    assert [begin for _, begin, _ in found[1:]] == [until for _, _, until in found[:-1]]
    assert found[-1][2] == nanos(end)
