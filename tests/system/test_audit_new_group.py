"""A group that is made while two of its clocks are wrong, which no drawn fault brings about."""

import time
from collections.abc import Callable

from clocks import DAY, own_clock
from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import status
from usage import nanos, now, save


@known_bug("a new group takes the time of two wrong clocks, and is shut until that time comes")
def test_a_new_group_with_two_clocks_ahead_seals_no_future(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, spares=3)
    save(cluster, "relay")
    clocks = [own_clock(cluster, node) for node in (3, 4)]
    eventually(lambda: all(node["state"] == "spare" for node in status(cluster)["nodes"][3:]))
    for clock in clocks:
        clock.set(DAY)
    time.sleep(2)
    cluster("rebalance", "--add-groups", 1, expect=None)
    time.sleep(3)
    for clock in clocks:
        clock.set(0)

    eventually(lambda: status(cluster)["groups"][1:] and status(cluster)["groups"][1]["frontier"])
    assert nanos(status(cluster)["groups"][1]["frontier"]) <= nanos(now(1))
    cluster("sensors", "relay", "--move-to", 1)
    for n in range(3):
        assert nanos(save(cluster, "relay", n)) <= nanos(now(1))
