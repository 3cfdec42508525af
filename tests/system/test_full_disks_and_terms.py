"""A retention frees full disks even when no term can commit to bring it."""

import time

import pytest
from disks import MB, fill
from harness import eventually
from nodes import dead, held_by, start_nodes
from usage import MakeCluster


@pytest.mark.parametrize("restarted", [False, True], ids=["third-stays-up", "all-restart"])
def test_a_retention_frees_two_disks_that_cannot_take_what_the_third_holds(
        make_cramped: MakeCluster, restarted: bool) -> None:
    cluster = make_cramped({1: 500, 2: 500})
    scenario = cluster.dir / "load.toml"
    scenario.write_text('readers = []\n[cluster]\ngroups = 1\ngateways = 8\n'
                        '[[sensors]]\nname = "pmu"\ncount = 400\nrate = 1000.0\n')
    cluster.spawn("simulate", scenario, "--seconds", 600)
    eventually(lambda: len(list(cluster.data_dir(1).glob("group-0/history/*"))) >= 10, 180)
    with dead(cluster, 1, 2):
        time.sleep(6)  # Node 0 stores all that the writers send, and the next term is cut there.
        if restarted:
            cluster.kill(0)
        for node in 1, 2:
            fill(cluster.data_dir(node), leaving=6 * MB)
    if restarted:
        start_nodes(cluster, 0)
    for _ in range(6):  # The other program takes what the nodes give back at their start.
        time.sleep(0.5)
        for node in 1, 2:
            fill(cluster.data_dir(node), leaving=6 * MB)
    eventually(lambda: held_by(cluster) == "disk")

    shorten = ("dataset", "set", "live", "--retention", "2s", "--yes")
    cluster(*shorten)
    eventually(lambda: cluster(*shorten), 120)  # Repeated, it succeeds only once a term has it.
    eventually(lambda: not any(cluster.data_dir(1).glob("group-0/history/*")))
