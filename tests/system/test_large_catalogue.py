"""Of a large dataset, clients hold only the sensors that they use."""

import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from gateways import MakeDevice, listing, number_of, stored, wait_for_frames
from harness import Cluster, eventually
from nodes import paused
from site_gateway import Gateway

POINTS = 25_000  # More than any client holds whole.


def write(cluster: Cluster, values: dict[str, int]) -> None:
    cluster("write", "--dataset", "grid", input="".join(
        json.dumps({"sensor": name, "values": {"v": value}}) + "\n"
        for name, value in values.items()))


def picture(cluster: Cluster, at: str, *options: str) -> dict[str, Any]:
    shown = cluster.json("at", at, "--dataset", "grid", "--wait", "30s", "--json", *options)
    return {row["sensor"]: row["values"]["v"] for row in shown["records"]}


@pytest.fixture
def grid(cluster: Cluster) -> Iterator[Cluster]:
    for name in ("beside", "grid"):  # The second gets nodes 3 to 5, apart from the directory.
        cluster("dataset", "create", name, "--lateness", "100ms")
    cluster("sensors", *(f"point-{nth}" for nth in range(POINTS)), "--add", "v", "--dataset",
            "grid")
    yield cluster


def test_names_mean_what_they_do_in_the_whole_catalogue(grid: Cluster) -> None:
    write(grid, {"point-7": 1, "point-20007": 2, "new": 3})
    before = f"@{time.time_ns()}"
    grid("sensors", "point-7", "--rename", "former", "--dataset", "grid")
    grid("sensors", "point-20007", "--rename", "point-7", "--dataset", "grid")
    assert picture(grid, before, "--sensors", "point-7") == {"point-7": 1}
    assert picture(grid, before, "--sensors", "point-*7") == {"point-7": 1, "point-20007": 2}
    assert picture(grid, "now", "--sensors", "point-*7") == {"point-7": 2}
    assert picture(grid, "now") == {"former": 1, "point-7": 2, "new": 3}
    assert grid.json("status", "--dataset", "grid", "--json")["groups"][0]["sensors"] == POINTS + 1


def test_a_watch_gains_the_sensors_that_come_to_match(grid: Cluster, tmp_path: Path) -> None:
    write(grid, {"bay/1": 1, "point-9": 9})
    with open(tmp_path / "watched", "w") as output:
        grid.spawn("watch", "--dataset", "grid", "--sensors", "bay/*", "--json", stdout=output)
    eventually(lambda: "bay/1" in (tmp_path / "watched").read_text())
    write(grid, {"bay/2": 2})
    grid("sensors", "point-9", "--rename", "bay/9", "--dataset", "grid")
    eventually(lambda: all(name in (tmp_path / "watched").read_text()
                           for name in ("bay/2", "bay/9")))


def test_a_gateway_keeps_its_own_part_and_starts_from_that(grid: Cluster,
                                                           make_device: MakeDevice) -> None:
    device = make_device()
    grid("sensors", "North", "--add", "v", "--dataset", "grid")  # So the device must take another.
    text = 'dataset = "grid"\n' + listing(device)
    gateway = Gateway(grid, text)
    eventually(lambda: stored(grid, "North~2", dataset="grid"))
    gateway.stop()
    assert next(gateway.folder.rglob("*.catalogue")).stat().st_size < 10_000
    with paused(grid, 0, 1, 2):
        gateway = Gateway(grid, text)
        wait_for_frames(device)
        heard = device.sent[-1]
        assert "stream_opened" in gateway.log()
    eventually(lambda: heard in map(number_of, stored(grid, "North~2", dataset="grid")))
    gateway.stop()
