"""A change of names or tags holds up no class while another is down."""

import time
from typing import Any

import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from triggering import add, await_firings, pulse
from usage import group_of, nanos, now, picture, record, rows, save, write


def set_lateness(name: str, lateness: str) -> list[str]:
    return ["dataset", "set", "live", "--class", name, "--lateness", lateness]


def with_a_class_down(cluster: Cluster, quick_lateness: str = "50ms") -> None:
    """`a` is quick, and `far` is remote, with a new tag. `moved` was quick, and is remote."""
    for name in "quick", "remote":
        cluster(*set_lateness(name, "50ms"))
    write(cluster, record("a", 0), record("moved", 0), args=["--class", "quick"])
    write(cluster, record("far", 0), args=["--class", "remote"])
    cluster(*set_lateness("quick", quick_lateness))
    cluster("sensors", "moved", "--move-to-class", "remote")
    add(cluster, "v > 5", "0s", "0s", "--class", "quick")
    cluster("dataset", "set", "live", "--retention", "1h", "--yes")
    for node in 3, 4:
        assert (cluster.data_dir(node) / f"group-{group_of(cluster, 'far')}").exists()
        cluster.kill(node)
    cluster.spawn("sensors", "far", "--add", "v", "--tag", "note=outage")
    eventually(lambda: "outage" in cluster("audit").stdout)


def quick_names(cluster: Cluster, *args: str) -> list[str]:
    return [each["sensor"] for each in picture(cluster, now(), "--class", "quick", *args)]


def test_a_healthy_class_goes_on_through_changes_to_either(cluster: Cluster) -> None:
    with_a_class_down(cluster)
    start = now()
    assert quick_names(cluster, "--sensors", "a*") == ["a"]
    cluster("sensors", "a", "--rename", "b")
    assert quick_names(cluster) == ["b"]
    await_firings(cluster, [pulse(cluster, "b")])
    assert len(rows(cluster, "events", start, now(), "--class", "quick", "--where", "v > 5")) == 2


def test_a_trigger_fires_though_it_has_yet_to_check_a_move_to_the_class_that_is_down(
        cluster: Cluster) -> None:
    # The move's instant cannot be stable, and so checked, until the other class is down.
    with_a_class_down(cluster, quick_lateness="1h")
    cluster.spawn(*set_lateness("quick", "50ms"))  # It would wait to tell the other class too.
    assert quick_names(cluster) == ["a"]
    await_firings(cluster, [pulse(cluster)])


def test_a_change_that_needs_both_is_refused(cluster: Cluster) -> None:
    with_a_class_down(cluster)
    for change in ("moved", "--tag", "note=outage"), ("far", "--class", "quick"):
        assert "nothing was changed" in cluster("sensors", *change, "--add", "v", expect=5).stderr
    assert quick_names(cluster, "--sensors", "*") == ["a"]


def test_a_silent_sensor_is_in_one_classs_picture_after_its_move(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "remote", "--lateness", "50ms")
    write(trio, record("breaker", True))
    trio("sensors", "breaker", "--move-to-class", "remote")
    at = now(1)
    assert [len(picture(trio, at, "--class", name)) for name in ("default", "remote")] == [0, 1]


def test_a_read_of_all_classes_changes_no_later_answer_of_one(trio: Cluster) -> None:
    def mean_in_the_class() -> list[float]:
        return list(store.at(at, classes=["slow"], **asked)["m"])

    trio("dataset", "set", "live", "--class", "slow", "--lateness", "1h")
    for name, its_class in ("pmu-a", "slow"), ("pmu-b", "default"), ("pmu-c", "slow"):
        trio("sensors", name, "--add", "v", "--rate", 1000, "--class", its_class)
    trio("sensors", "wind", "--add", "v", "--class", "slow")
    time.sleep(0.1)
    start = nanos(now()) // 10**6 * 10**6
    time.sleep(0.1)
    write(trio, *(record("pmu-a", 5, time=f"@{start + step * 10**6}") for step in range(60)),
          record("wind", time=f"@{start}"))
    at = save(trio, "pmu-b")
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "2ms")
    trio("sensors", "pmu-b", "--move-to-class", "slow")
    store = ff.connect(trio.file)
    asked: dict[str, Any] = {"sensors": "pmu-*", "derive": "m = rms(v, 50)", "wait": "60s"}
    assert mean_in_the_class() == [pytest.approx(5)]
    store.at(at, **asked)
    assert mean_in_the_class() == [pytest.approx(5)]
