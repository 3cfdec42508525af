"""A script that starts from an old catalogue saves nothing in a sensor that has lost its name."""

from harness import Cluster
from nodes import kill_nodes, settle, start_nodes
from usage import record, rows, verdict

WEST = ("--dataset", "west")


def test_a_record_does_not_go_to_the_former_holder_of_its_name(cluster: Cluster) -> None:
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west")  # On nodes 3 to 5.
    assert verdict(cluster, record("feeder", 1), *WEST) == "saved"
    settle(cluster)
    kill_nodes(cluster, 2)
    cluster("sensors", "feeder", "--rename", "feeder-old", *WEST)
    cluster("sensors", "feeder", "--add", "v", *WEST)
    kill_nodes(cluster, 0, 1)
    start_nodes(cluster, 2)
    assert verdict(cluster, record("feeder", 2), *WEST) != "saved"
    start_nodes(cluster, 0, 1)
    settle(cluster)
    assert [row["values"]["v"] for row in rows(cluster, "range", "@1", "now", *WEST)] == [1]
