"""While one class is down, a trigger still checks the others."""

import pytest

from harness import Cluster, eventually
from nodes import dead, status
from triggering import add, await_firings, listed, pulse
from usage import nanos, record, save, write

APART = 3, 4, 5


@pytest.fixture
def classes(cluster: Cluster) -> Cluster:
    """Only the class `near` does without the nodes that are apart from the directory."""
    cluster("replace", "--after", "never")
    for name in "near", "far":
        cluster("dataset", "set", "live", "--class", name, "--lateness", "2ms")
        write(cluster, record(name, 0), args=["--class", name])
    [group] = [each for each in status(cluster)["groups"] if each["class"] == "near"]
    assert not {*APART} & {*group["members"], *group["learners"]}
    return cluster


def is_held(cluster: Cluster, stamp: str) -> bool:
    return any(hold["from"] < stamp <= hold["to"] for hold in listed(cluster)["holds"])


@pytest.mark.parametrize("where", ["v > 5", "abs(v) > 5"])
def test_each_fault_is_logged_once_and_held(classes: Cluster, where: str) -> None:
    add(classes, where, "1ms", "1ms")
    classes("dataset", "set", "live", "--class", "far", "--lateness", "1h")
    stamps = [pulse(classes, "far")]  # It is not stable before the outage.
    with dead(classes, *APART):
        for _ in range(2):
            stamps.append(pulse(classes, "near"))
            eventually(lambda: is_held(classes, stamps[-1]))
    classes("dataset", "set", "live", "--class", "far", "--lateness", "2ms")
    stamps.append(pulse(classes, "far"))
    eventually(lambda: nanos(listed(classes)["checked_through"]) >= nanos(stamps[-1]))
    await_firings(classes, stamps)
    assert all(is_held(classes, stamp) for stamp in stamps)


def test_one_can_be_added_while_a_class_is_down(classes: Cluster) -> None:
    with dead(classes, *APART):
        assert "'far'" in add(classes)
        stamps = [pulse(classes, "near")]
        await_firings(classes, stamps)
    await_firings(classes, [*stamps, pulse(classes, "far")])


def test_a_fault_that_began_in_another_class_does_not_fire_again(classes: Cluster) -> None:
    add(classes)
    first = save(classes, "far", 9)
    await_firings(classes, [first])
    classes("sensors", "far", "--move-to-class", "near")
    save(classes, "far", None)
    with dead(classes, *APART):
        write(classes, record("far", 9), record("far", 0))
        await_firings(classes, [first, pulse(classes, "far")])
