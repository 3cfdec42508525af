"""A group that no writer uses holds nothing up after an outage, though nobody reads."""

import time

from harness import Cluster, eventually
from nodes import settle, start_nodes
from triggering import add, await_firings, listed, pulse
from usage import save


def test_a_trigger_fires_after_a_power_cut(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "empty", "--lateness", "2ms")
    save(trio, "a", 0)
    add(trio)
    for node in trio.nodes:
        trio.reset(node)
    time.sleep(8)  # With no witness, a group waits ten times as long.
    start_nodes(trio, *trio.nodes)
    settle(trio)
    stamp = pulse(trio)
    eventually(lambda: listed(trio)["checked_through"] >= stamp)
    await_firings(trio, [stamp])
