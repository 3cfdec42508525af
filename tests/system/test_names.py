"""Reads by name, pattern and tag, from readers whose catalogue is out of date."""

import contextlib
import json
from collections.abc import Callable
from typing import Any

import pytest
from harness import Cluster
from python_package import freezeframe as ff

LONG = "60s"


def save(cluster: Cluster, sensor: str, dataset: str = "live") -> str:
    line = json.dumps({"sensor": sensor, "values": {"amps": 1}})
    return str(cluster.json("write", "--dataset", dataset, input=line)["stamp"])


def names(store: ff.Store, at: str, **options: Any) -> list[str]:
    options.setdefault("wait", LONG)
    return [str(name) for name in store.at(at, **options).to_pandas().sensor]


@pytest.fixture
def west(cluster: Cluster) -> Cluster:
    """With a dataset "west" on nodes 3 to 5, away from the directory."""
    cluster.run("dataset", "create", "first")
    cluster.run("dataset", "create", "west")
    return cluster


def stop_directory(cluster: Cluster) -> None:
    for node in range(3):
        cluster.kill(node)


@pytest.mark.parametrize("read", [("at",), ("range", "now-1h"), ("summary", "now-1h")])
def test_a_pattern_waits_for_every_group_and_a_name_only_for_its_own(
        cluster: Cluster, read: tuple[str, ...]) -> None:
    """A group that is behind may yet take a matching sensor, with a record before the instant."""
    save(cluster, "north/old")
    save(cluster, "south/old")
    assert [each["group"] for each in cluster.json("sensors", "--json")["sensors"]] == [0, 1]
    for node in (3, 4, 5):
        cluster.kill(node)
    at = save(cluster, "north/old")
    assert "north/old" in cluster.run(*read, at, "--sensors", "north/old", "--wait", LONG).stdout
    assert cluster.run(*read, at, "--sensors", "north/*", expect=5).stdout == ""


def test_a_sensor_that_the_catalogue_lacks_is_not_missed_while_a_group_is_down(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=2)
    save(cluster, "south/old")  # In group 0, which is on the directory's nodes.
    cluster.run("sensors", "north/old", "--add", "amps")
    store = ff.connect(cluster.file)
    assert names(store, save(cluster, "north/old"), sensors="north/*") == ["north/old"]
    at = save(cluster, "north/new")
    stop_directory(cluster)
    with pytest.raises(ff.Unavailable):
        names(store, at, sensors="north/*", wait="1s")


def test_a_catalogue_that_is_new_enough_needs_no_directory(west: Cluster) -> None:
    save(west, "north/relay", "west")
    at = save(west, "south/relay", "west")
    store = ff.connect(west.file)
    assert len(names(store, at, dataset="west")) == 2
    west.run("dataset", "set", "west", "--max-skew", "1s")
    stop_directory(west)
    for glob in ("north/*", "north/relay"):
        assert names(store, at, dataset="west", sensors=glob) == ["north/relay"]


@pytest.mark.parametrize("change", [("--rename", "south/relay"),
                                    ("--add", "amps", "--tag", "bay=8")])
def test_old_names_and_tags_are_refused_if_the_directory_is_down(
        west: Cluster, change: tuple[str, ...]) -> None:
    west.run("sensors", "north/relay", "--dataset", "west", "--add", "amps", "--tag", "bay=7")
    save(west, "other", "west")
    store = ff.connect(west.file)
    selection = {"dataset": "west", "sensors": "north/relay", "tags": {"bay": "7"}}
    assert names(store, save(west, "north/relay", "west"), **selection) == ["north/relay"]
    west.run("sensors", "north/relay", "--dataset", "west", *change)
    at = save(west, "other", "west")
    stop_directory(west)
    with pytest.raises(ff.Unavailable):
        names(store, at, **selection)


def test_running_readers_show_a_new_name(cluster: Cluster) -> None:
    store = ff.connect(cluster.file)
    assert names(store, save(cluster, "relay")) == ["relay"]
    watch = cluster.spawn("watch", "--every", "100ms", "--json")
    assert watch.stdout is not None and watch.stdout.readline()
    cluster.run("sensors", "relay", "--rename", "old")
    at = save(cluster, "old")
    assert names(store, at) == ["old"]
    picture = next(each for each in map(json.loads, watch.stdout) if each["at"] >= at)
    assert [record["sensor"] for record in picture["records"]] == ["old"]


def test_a_name_that_is_used_again_means_the_new_sensor(cluster: Cluster) -> None:
    store = ff.connect(cluster.file)
    assert names(store, save(cluster, "relay"), sensors="relay") == ["relay"]
    cluster.run("sensors", "relay", "--rename", "old")
    at = save(cluster, "relay")
    assert names(store, at, sensors="relay") == ["relay"]


def test_a_sensor_of_a_finished_archive_can_be_renamed(cluster: Cluster) -> None:
    at = "2020-01-01T00:00:00Z"
    cluster.run("dataset", "create", "event", "--archive")
    cluster.run("write", "--dataset", "event",
                input=json.dumps({"sensor": "a", "time": at, "values": {"x": 1}}))
    cluster.run("dataset", "finish", "event")
    store = ff.connect(cluster.file)
    assert names(store, at, dataset="event", sensors="*") == ["a"]
    cluster.run("sensors", "a", "--dataset", "event", "--rename", "b")
    assert names(store, at, dataset="event", sensors="*") == ["a"]
    assert names(store, at, dataset="event", sensors="*", current_names=True) == ["b"]


def test_a_name_that_is_used_again_is_one_sensors_at_each_instant(cluster: Cluster) -> None:
    cluster.run("dataset", "set", "live", "--lateness", "10s")
    at = save(cluster, "relay")
    cluster.run("sensors", "relay", "--rename", "old")
    line = json.dumps({"sensor": "relay", "time": at, "values": {"amps": 2}})
    assert cluster.json("write", input=line)["status"] == "saved"

    store = ff.connect(cluster.file)
    assert sorted(names(store, at)) == ["relay", "relay~id1"]
    for name in "relay", "relay~id1":
        assert names(store, at, sensors=name) == [name]


def test_a_writer_of_a_dropped_dataset_declares_nothing_in_the_next(cluster: Cluster) -> None:
    writer = ff.connect(cluster.file).writer()
    writer.declare("relay", {"amps": "float64"})
    cluster.run("dataset", "drop", "live", "--yes")
    cluster.run("dataset", "create", "live")

    with pytest.raises(ff.Error, match="dropped"):
        writer.declare("ghost", {"amps": "float64"})
    assert "ghost" not in cluster.run("sensors").stdout
    with contextlib.suppress(ff.Error):
        writer.close()


def test_a_glob_in_brackets_is_one_glob(trio: Cluster) -> None:
    trio("sensors", "1", "2", "12", "[a,b]", "--add", "v")
    trio("sensors", "[12]", "--retire")
    listed = trio.json("sensors", "--json")["sensors"]
    assert {each["name"]: each.get("retired", False) for each in listed} == {
        "1": True, "2": True, "12": False, "[a,b]": False}


def test_a_range_goes_by_the_names_and_tags_at_its_end(trio: Cluster) -> None:
    first = save(trio, "relay")
    save(trio, "relay")
    trio.run("sensors", "relay", "--rename", "north")
    trio.run("sensors", "north", "--add", "amps", "--tag", "bay=1")
    last = save(trio, "north")
    store = ff.connect(trio.file)
    for sensors, tags in ("north", None), ("nor*", None), (None, {"bay": "1"}):
        found = store.range(first, last, sensors=sensors, tags=tags, wait=LONG)
        assert list(found.load()["sensor"]) == ["north"] * 2


def test_a_range_of_a_channel_is_empty_before_its_sensor_was_registered(trio: Cluster) -> None:
    save(trio, "relay")
    store = ff.connect(trio.file)
    assert len(store.range("now-2h", "now-1h", channels="amps", wait=LONG).load()) == 0
    with pytest.raises(ff.NotFound):
        store.range("now-1h", "now", channels="volts", wait=LONG)
