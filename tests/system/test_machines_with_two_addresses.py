"""A machine is one host, under however many addresses it is listed."""

import subprocess

from harness import eventually
from namespaces import own_network
from nodes import start_nodes, status
from test_spreading import Machines, MakeMachines, make_machines

__all__ = ["make_machines"]

ADDRESSES = ["192.0.2.1", "192.0.2.2"]


def start_beside_other_machines(cluster: Machines, others: int, spares: int) -> set[int]:
    """Gives the nodes of the machine that has two addresses."""
    for address in ADDRESSES:
        subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
    lines = ADDRESSES + [f"{cluster.network}.{n + 1}" for n in range(others)]
    (hosts := cluster.dir / "hosts.txt").write_text("\n".join(lines))
    cluster("init", hosts, "--insecure")
    start_nodes(cluster, *range(len(lines)))
    cluster("init", hosts, "--create", "--spares", spares)
    return {node["id"] for node in status(cluster)["nodes"] if node["address"].startswith("192.")}


def test_it_gets_one_copy_of_a_group(make_machines: MakeMachines) -> None:
    with own_network():
        cluster = make_machines()
        twins = start_beside_other_machines(cluster, others=2, spares=1)

        def are_apart() -> bool:
            now = status(cluster)
            return now["survives"] == "host" and all(
                len(group["members"]) == 3 and not twins <= set(group["members"])
                for group in [*now["groups"], now["directory"]])

        cluster("replace", "--after", "2s")
        eventually(are_apart, 30)


def test_status_does_not_say_that_its_loss_is_survived(make_machines: MakeMachines) -> None:
    with own_network():
        cluster = make_machines()
        start_beside_other_machines(cluster, others=1, spares=0)
        assert status(cluster)["survives_at_best"] == "node"
