"""A command goes by the whole catalogue, and decides no change by an old one."""

import time

from harness import Cluster, eventually
from nodes import dead, kill_nodes, start_nodes
from python_package import freezeframe as ff
from slow_links import from_afar
from usage import MakeCluster, save


def pass_the_name_on(cluster: Cluster) -> None:
    cluster("sensors", "relay", "--rename", "former")
    save(cluster, "relay")


def is_retired(cluster: Cluster, name: str) -> bool:
    return bool(cluster.json("sensors", name, "--json")["sensors"][0]["retired"])


def test_a_far_client_fetches_all_of_a_long_one(trio: Cluster) -> None:
    def lists_the_hold() -> bool:
        done = trio("hold", "list", "--cluster", far, expect=None)
        listings.append(done.stdout)
        return done.returncode == 0

    with ff.connect(trio.file).writer() as writer:
        writer.declare([f"meter-{number}" for number in range(2000)], {"v": "float32"},
                       tags={f"note-{number}": "x" * 1000 for number in range(4)})
    trio("hold", "add", "now", "now", "--why", "a fault")
    listings: list[str] = []
    with from_afar(trio, 0.25) as far:
        eventually(lists_the_hold)
    assert "a fault" in listings[-1]


def test_a_replica_that_is_behind_gives_no_change_its_sensor(trio: Cluster) -> None:
    save(trio, "relay")
    with dead(trio, 2):
        pass_the_name_on(trio)
        kill_nodes(trio, 0, 1)
    retiring = trio.spawn("sensors", "relay", "--retire")
    time.sleep(3)
    start_nodes(trio, 0, 1)
    retiring.communicate()
    assert not eventually(lambda: [is_retired(trio, "former")])[0]


def test_status_tells_an_old_cluster_file_from_an_outage(make_cluster: MakeCluster) -> None:
    def names_the_file() -> bool:
        said = cluster("status", "--cluster", old).stdout
        return "this cluster file lacks" in said and "has stopped" not in said

    cluster = make_cluster(groups=1, spares=2)
    old = cluster.dir / "old.toml"
    old.write_text("[[nodes]]".join(cluster.file.read_text().split("[[nodes]]")[:4]))
    for node in 0, 1:
        cluster("replace", node, "--with", node + 3)
    eventually(names_the_file)
    assert "cluster file" in cluster("recover", "--cluster", old, expect=8).stderr
