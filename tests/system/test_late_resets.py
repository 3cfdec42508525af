"""A fault that begins at a final record, and shows only because the reset before it is late."""

import pytest
from harness import Cluster, eventually
from triggering import add, listed, pulse
from usage import MS, record, save, shifted, sleep_until, write


def reset_late(cluster: Cluster, trip: str) -> None:
    cluster("at", reset := shifted(trip, MS), "--wait", "60s")
    assert write(cluster, record("a", 0, time=reset))[0]["status"] == "late"


def fired(cluster: Cluster) -> list[str]:
    return sorted(each["stamp"] for each in listed(cluster)["firings"])


def await_check(cluster: Cluster) -> str:
    """Gives a fault of another sensor, once the trigger has got that far."""
    stamp = pulse(cluster, "b")
    eventually(lambda: listed(cluster)["checked_through"] >= stamp)
    return stamp


@pytest.mark.parametrize("where", ["v > 5", "abs(v) > 5"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_trip_after_a_late_reset_fires(trio: Cluster, where: str, restarts: bool) -> None:
    write(trio, record("a", 0), record("b", 0))
    add(trio, where, "0s", "0s", "--with-late")
    reset_late(trio, first := save(trio, "a", 9))
    checked = await_check(trio)
    if restarts:
        trio.down()
        trio.up()
    second = save(trio, "a", 9)
    save(trio, "a", 9)
    last = await_check(trio)
    assert fired(trio) == [first, checked, second, last]


def test_so_does_one_that_was_checked_before_the_reset_came(trio: Cluster) -> None:
    write(trio, record("a", 0), record("b", 0))
    add(trio, "v > 5", "0s", "0s", "--with-late")
    sleep_until(first := save(trio, "a", 9), 2.5)
    second = save(trio, "a", 9)
    save(trio, "a", 0)
    third = save(trio, "a", 9)
    checked = await_check(trio)
    [hold] = [each["hold"] for each in listed(trio)["firings"] if each["stamp"] == third]
    trio("hold", "drop", hold)  # It must not come back.
    reset_late(trio, first)
    last = await_check(trio)
    assert fired(trio) == [first, second, third, checked, last]
    assert [each["to"] for each in listed(trio)["holds"]] == [first, second, checked, last]
