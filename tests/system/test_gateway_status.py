"""What `status` says of a gateway's spool, and of what a kill may have lost."""

import re
import time

import pytest
from gateways import MakeDevice, listing
from harness import Cluster, eventually
from nodes import status
from site_gateway import Gateway
from usage import MakeCluster


def warnings_of(cluster: Cluster) -> str:
    return "\n".join(status(cluster)["warnings"])


def test_it_says_when_a_growing_spool_will_be_full(make_cluster: MakeCluster,
                                                   make_device: MakeDevice) -> None:
    cluster = make_cluster(groups=2)
    gateway = Gateway(cluster, 'spool_bytes = "1GB"\n' + listing(make_device(station="North")))
    cluster("sensors", "North", "--move-to", 1)
    eventually(lambda: "sensor_moved" in gateway.log())
    assert "spool" not in warnings_of(cluster)
    with cluster.paused(3), cluster.paused(4):
        eventually(lambda: re.search(r"will be full in about [\d.]+ [hd]", warnings_of(cluster)))
    eventually(lambda: "spool" not in warnings_of(cluster))


@pytest.mark.parametrize("other_runs", [True, False])
def test_a_kill_is_a_loss_only_if_the_other_of_the_pair_left_a_gap(
        trio: Cluster, make_device: MakeDevice, other_runs: bool) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    text = 'slot = "pair"\nstandby = true\n' + listing(make_device())
    killed = Gateway(trio, text, "a")
    if other_runs:
        Gateway(trio, text, "b")
    time.sleep(0.5)
    killed.kill()
    time.sleep(0.5)
    again = Gateway(trio, text, "a")
    eventually(again.lost_spans)
    if other_runs:
        eventually(lambda: again.spans("span_is_stored"))
        eventually(lambda: "may be lost" not in warnings_of(trio))
    else:
        time.sleep(4)
        assert "may be lost" in warnings_of(trio)
