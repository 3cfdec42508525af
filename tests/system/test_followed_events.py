"""Events do not depend on where a span starts, or on how a stream is cut into spans."""

import json
import random
import subprocess
import time
from typing import Any

import pytest

from harness import Cluster, eventually
from known_bugs import known_bug
from usage import nanos, now, record, rows, save, write


def follow(cluster: Cluster, start: str, last: str, *args: str, within: float = 60) -> list[Any]:
    """Up to the event with that stamp."""
    path = cluster.dir / "followed"
    with path.open("w") as file:
        stream = cluster.spawn("events", start, "--follow", "--json", *args, stdout=file,
                               stderr=subprocess.DEVNULL)
    eventually(lambda: last in path.read_text() or stream.poll() is not None, within)
    stream.kill()
    return list(map(json.loads, path.read_text().splitlines()))


@pytest.mark.parametrize("selection", [("--sensors", "north/*"), ("--sensors", "north/a")])
def test_each_goes_by_the_names_of_its_instant(trio: Cluster, selection: tuple[str, str]) -> None:
    start = now()
    first = save(trio, "north/a", True)
    trio("sensors", "north/a", "--rename", "yard/a")
    save(trio, "yard/a", False)
    trio("sensors", "yard/a", "--rename", "north/a")
    last = save(trio, "north/a", True)
    trio("sensors", "north/a", "--rename", "gone")
    assert [(each["sensor"], each["stamp"]) for each in follow(trio, start, last, *selection)] == [
        ("north/a", first), ("north/a", last)]


def test_a_stream_has_the_events_of_one_read_though_sensors_change(trio: Cluster) -> None:
    start, where = now(), ("--where", "abs(v) > 5")
    write(trio, record("a", 9), record("a", None), record("b", 0))
    time.sleep(1.5)
    trio("sensors", "b", "--rename", "c")
    last = write(trio, record("a", 9), record("a", 0))[1]["stamp"]
    assert follow(trio, start, last, *where) == rows(trio, "events", start, last, *where)


@known_bug("a stream and one read differ once a rename changes the selection", fails_at="== rows")
def test_it_has_them_though_a_sensor_enters_the_selection(trio: Cluster) -> None:
    start, selection = now(), ("--sensors", "north/*")
    write(trio, record("north/a", True), record("yard/b", True))
    trio("sensors", "yard/b", "--rename", "north/b")
    last = save(trio, "north/b", False)
    assert follow(trio, start, last, *selection) == rows(trio, "events", start, last, *selection)


def test_a_slow_class_delays_them_only_by_its_lateness(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "3s")
    rows(trio, "at", now())
    start = now()
    stamp = save(trio, "a", True)
    assert len(follow(trio, start, stamp, within=50)) == 1


def test_so_does_a_slow_sensor_that_the_condition_refers_to(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "3s")
    write(trio, record("limit", 5), args=["--class", "slow"])
    rows(trio, "at", now())
    start = now()
    stamp = save(trio, "a", 9)
    asked = "--sensors", "a", "--where", "v > of('limit', v)"
    assert len(follow(trio, start, stamp, *asked, within=50)) == 1


@pytest.mark.parametrize("where", [(), ("--where", "not v")])
def test_a_span_may_start_while_the_sensor_is_in_another_class(trio: Cluster,
                                                               where: tuple[str, ...]) -> None:
    trio("dataset", "set", "live", "--class", "remote", "--lateness", "50ms")
    save(trio, "a", not where)
    trio("sensors", "a", "--move-to-class", "remote")
    away = now(0.3)
    rows(trio, "at", away)
    trio("sensors", "a", "--move-to-class", "default")
    last = save(trio, "a", bool(where))
    assert [each["stamp"]
            for each in rows(trio, "events", away, last, "--class", "default", *where)] == [last]


def change_sensors(cluster: Cluster, draw: random.Random) -> str:
    """Gives the stamp of a last event, which is in each class."""
    names = ["s0", "s1"]
    write(cluster, *(record(name, 0) for name in names))
    for step in range(2, 30):
        place, what = draw.randrange(len(names)), draw.random()
        if what < 0.15:
            cluster("sensors", names[place], "--rename", f"s{step}")
            names[place] = f"s{step}"
        elif what < 0.4:
            cluster("sensors", names[place], "--move-to-class", draw.choice(["default", "remote"]))
        elif what < 0.45:
            names.append(f"s{step}")
            save(cluster, names[-1], 9)
        else:
            write(cluster, *(record(name, draw.choice([0, 9, None]))
                             for name in draw.choices(names, k=3)))
    return str(max(write(cluster, record(f"s-{name}", 9), args=["--class", name])[0]["stamp"]
                   for name in ("default", "remote")))


@pytest.mark.parametrize("seed", range(2))
def test_live_streams_equal_one_read_through_renames_moves_and_nan(trio: Cluster,
                                                                   seed: int) -> None:
    def unnamed(events: list[Any]) -> list[Any]:
        """One read has the names of its end."""
        return [{**each, "sensor": ""} for each in events if nanos(each["stamp"]) <= nanos(last)]

    trio("dataset", "set", "live", "--class", "remote", "--lateness", "50ms")
    for name in "default", "remote":
        start = write(trio, record(f"s-{name}", 0), args=["--class", name])[0]["stamp"]
    asked = [("--where", where, *among) for where in ("v > 5", "abs(v) > 5")
             for among in (("--sensors", "s*"), ("--class", "default"), ("--class", "remote"))]
    paths = [trio.dir / f"followed-{number}" for number in range(len(asked))]
    for args, path in zip(asked, paths):
        with path.open("w") as file:
            trio.spawn("events", start, "--follow", "--json", *args, stdout=file,
                       stderr=subprocess.DEVNULL)
    last = change_sensors(trio, random.Random(seed))
    for args, path in zip(asked, paths):
        whole = rows(trio, "events", start, last, *(args[:2] if "--class" in args else args))
        if "--class" in args:  # One read has the classes of its end, too.
            members = [row["sensor"] for row in rows(trio, "at", last, *args[2:])[0]["records"]]
            assert rows(trio, "events", start, last, *args) == [
                each for each in whole if each["sensor"] in members]
            whole = [each for each in whole if each["stamp"] in [
                row["stamp"] for row in rows(trio, "at", each["stamp"], *args[2:])[0]["records"]]]
        eventually(lambda: whole[-1]["stamp"] in path.read_text().rpartition("\n")[0])
        followed = list(map(json.loads, path.read_text().splitlines()))
        assert unnamed(followed) == unnamed(whole), args
