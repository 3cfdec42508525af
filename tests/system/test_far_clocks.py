"""Slow links make no clock seem wrong."""

import signal
import time

from harness import eventually
from nodes import settle, status
from sites import far_apart
from test_spreading import MakeMachines, make_machines
from usage import save

__all__ = ["make_machines"]


def test_a_rolling_restart_across_sites_leaves_the_time_right(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "a/1"), (2, "b/1"), (3, "c/1")])
    save(cluster, "relay")
    with far_apart(cluster, dict.fromkeys(("ab", "ac", "bc"), 0.22)) as sites:
        for node, site in enumerate(sites.of_node):
            cluster.kill(node, signal.SIGTERM)
            sites.start(site)
            settle(cluster)
            time.sleep(1)
        eventually(lambda: "clock" not in str(status(cluster)["warnings"]), 20)
