"""An instant ages only once it is stable in every group of its dataset."""

import time

import pytest
from harness import Cluster, eventually
from nodes import dead, paused, settle
from usage import EXPIRED, digest, now, picture, place, save


@pytest.mark.parametrize("working, restarts", [(0, False), (1, False), (1, True)],
                         ids=["with the directory", "without it", "through a restart"])
def test_an_outage_longer_than_the_retention_can_be_read(
        cluster: Cluster, working: int, restarts: bool) -> None:
    place(cluster, "meter", working)
    cluster("dataset", "set", "live", "--retention", "2s", "--yes")
    stalled = 3 * (1 - working)
    with paused(cluster, stalled, stalled + 1):
        instant = now(1)
        for node in range(3, 6) if restarts else ():
            with dead(cluster, node):
                pass
            settle(cluster, node)
        time.sleep(5)
        assert digest(cluster, instant, wait="1s") != EXPIRED
        waiting = cluster.spawn("digest", instant, "--wait", "60s")
    assert waiting.wait() == 0
    eventually(lambda: digest(cluster, instant) == EXPIRED)


def test_a_record_that_is_saved_in_the_outage_can_be_held(cluster: Cluster) -> None:
    place(cluster, "meter", 0)
    cluster("dataset", "set", "live", "--retention", "2s", "--yes")
    with paused(cluster, 3, 4):
        stamp = save(cluster, "meter", 7)
        time.sleep(5)
        hold = cluster.spawn("hold", "add", stamp, stamp, "--why", "the outage")
        eventually(lambda: "the outage" in cluster("hold", "list").stdout or hold.poll())
    assert [row["values"] for row in picture(cluster, stamp)] == [{"v": 7}]
