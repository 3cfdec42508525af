"""What no node can tell from a long outage."""

import time

from clocks import DAY, Clock, forget_the_time
from harness import Cluster
from known_bugs import known_bug
from nodes import kill_nodes, start_nodes
from usage import record, save, verdict


@known_bug("after a boot with one wrong time everywhere, no record is taken until that time",
           fails_at="afterwards ==")
def test_records_are_taken_once_the_clocks_are_right_again(trio: Cluster) -> None:
    save(trio, "relay")
    clock = Clock(trio.dir, DAY)
    kill_nodes(trio, *trio.nodes)
    forget_the_time(trio)
    start_nodes(trio, *trio.nodes, env=clock.env)
    assert verdict(trio, record("relay"), "--wait", "60s", env=clock.env) == "saved"
    clock.set(0)
    time.sleep(2)
    afterwards = verdict(trio, record("meter"), "--wait", "4s")
    assert afterwards == "saved"
