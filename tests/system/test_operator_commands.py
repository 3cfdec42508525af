"""An operator's commands do what they say, whatever else goes on meanwhile."""

import signal
import time
from pathlib import Path

from harness import PATIENCE_S, Cluster
from nodes import settle, start_nodes
from usage import MakeCluster, load, save, within


def test_a_replacement_outlasts_the_drop_of_a_dataset(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    load(cluster, 400, 1000, seconds=1).wait()
    cluster("dataset", "create", "west")

    replacing = cluster.spawn("replace", 2)
    while not any(cluster.data_dir(3).glob("group-*")) and replacing.poll() is None:
        time.sleep(0.0001)
    with cluster.paused(3):
        cluster("dataset", "drop", "west", "--yes")

    errors = replacing.communicate(timeout=PATIENCE_S)[1]
    assert replacing.returncode == 0, errors


def test_the_data_of_other_nodes_keeps_a_lost_directory_from_being_made_again(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    trio("dataset", "create", "east")
    trio("backup", "--to", tmp_path / "vault")
    new = make_cluster(groups=2)
    new("restore", "--from", tmp_path / "vault")
    new.down()
    assert any(new.data_dir(3).glob("group-*"))
    for node in range(3):
        new.wipe(node)
    (new.dir / "cluster.created").unlink()

    starting = new.spawn("local", "up", "--dir", new.dir)
    within(8, lambda: starting.poll() is not None)

    assert not (new.data_dir(0) / "directory" / "vote").exists()


def test_init_does_not_call_a_cluster_with_a_lost_group_ready(cluster: Cluster) -> None:
    hosts = cluster.dir / "hosts.txt"
    hosts.write_text("".join("%s:%d\n" % cluster.address(node) for node in cluster.nodes))
    for node in 3, 4, 5:
        cluster.wipe(node)
    cluster.up()

    assert "group 1 has lost the disks" in cluster("init", hosts, "--create", expect=4).stderr


def test_a_node_can_be_restarted_while_another_of_its_group_is_dead(trio: Cluster) -> None:
    save(trio, "relay")
    trio.kill(2)
    save(trio, "relay", 2)

    trio.kill(1, signal.SIGTERM)
    start_nodes(trio, 1)

    settle(trio, 0, 1)
    save(trio, "relay", 3)
