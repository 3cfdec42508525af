"""`rebalance` leaves no group without a writer, and `status` names one."""

from gateways import MakeDevice, listing
from harness import eventually
from site_gateway import Gateway
from usage import MakeCluster


def test_a_new_group_gets_a_sensor_that_reports(make_cluster: MakeCluster,
                                                make_device: MakeDevice) -> None:
    cluster = make_cluster(groups=1, spares=6)
    cluster("dataset", "set", "live", "--lateness", "500ms")
    Gateway(cluster, listing(*(make_device(station=f"PMU {number}") for number in range(2))))
    cluster("sensors", "out-of-service", "--add", "v", "--rate", 1000)
    eventually(lambda: len(cluster.json("at", "now", "--json")["records"]) == 2)
    refusal = cluster("rebalance", "--add-groups", 2, expect=8).stderr
    assert "only 2 of its sensors report steadily" in refusal
    moves = cluster.json("rebalance", "--add-groups", 1, "--json")["moves"]
    (pmu,) = (move["sensor"] for move in moves if move["sensor"] != "out-of-service")

    cluster("sensors", "out-of-service", "--move-to", 1)
    eventually(lambda: cluster("sensors", pmu, "--move-to", 0))
    eventually(lambda: "group 1 has no writer" in cluster.run("status").stdout)
