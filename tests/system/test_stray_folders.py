"""Folders that are deleted, left behind or put back while the cluster goes on."""

import contextlib
import shutil
from collections.abc import Iterator

from harness import Cluster, eventually
from nodes import dead, kill_nodes, settle, start_nodes
from usage import MakeCluster, digest, digests, loaded, picture, record, rows, save, write


def test_a_replica_whose_files_are_deleted_copies_them_again(trio: Cluster) -> None:
    stamp = save(trio, "meter")
    loaded(trio)
    folder = trio.data_dir(2) / "group-0"
    shutil.rmtree(folder, ignore_errors=True)
    eventually(lambda: (folder / "vote").exists(), 30)
    settle(trio)
    assert digests(trio, stamp) == [digest(trio, stamp)] * 3


def test_a_replaced_node_deletes_a_dataset_that_was_dropped(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=1)
    cluster("replace", "--after", "never")
    save(cluster, "meter")
    cluster.kill(5)
    cluster("replace", 5)
    cluster("dataset", "drop", "live", "--yes")
    kill_nodes(cluster, 3, 4, 6)
    start_nodes(cluster, 5)
    eventually(lambda: not (cluster.data_dir(5) / "group-1").exists(), 30)


@contextlib.contextmanager
def directory_put_back(cluster: Cluster) -> Iterator[None]:
    """Afterwards it has lost the changes of the block."""
    folders = [cluster.data_dir(node) / "directory" for node in range(3)]
    for node, folder in enumerate(folders):
        with cluster.paused(node):
            shutil.copytree(folder, cluster.dir / f"copy-{node}")
    yield
    with dead(cluster):
        for node, folder in enumerate(folders):
            shutil.rmtree(folder)
            (cluster.dir / f"copy-{node}").rename(folder)
    settle(cluster)


def test_a_lost_change_of_class_comes_back(cluster: Cluster) -> None:
    def sensors(instant: str) -> list[str]:
        shown = picture(cluster, instant, "--class", "slow", "--sensors", "*")
        return sorted(row["sensor"] for row in shown)

    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "300ms")
    save(cluster, "a")
    write(cluster, record("b"), args=("--class", "slow"))
    with directory_put_back(cluster):
        cluster("sensors", "a", "--move-to-class", "slow")
        stamp = eventually(lambda: sensors(at := save(cluster, "a", 2)) == ["a", "b"] and at)
    # A group cannot tell that change from a lost rename, so its span is given up.
    eventually(lambda: cluster("at", stamp, "--class", "slow", expect=None).returncode == 4, 20)
    eventually(lambda: sensors(save(cluster, "a", 3)) == ["a", "b"], 20)


def test_so_does_one_to_a_class_that_the_sensor_had_been_in(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "300ms")
    save(trio, "a")
    for name in "slow", "default":
        trio("sensors", "a", "--move-to-class", name)
    with directory_put_back(trio):
        trio("sensors", "a", "--move-to-class", "slow")
        picture(trio, save(trio, "a"))
    eventually(lambda: trio.json("sensors", "a", "--json")["sensors"][0]["class"] == "slow")


def test_so_does_one_that_is_not_stable_yet(trio: Cluster) -> None:
    def is_back() -> bool:
        return bool(trio.json("sensors", "a", "--json")["sensors"][0]["class"] == "default")

    trio("dataset", "set", "live", "--class", "slow", "--lateness", "1h")
    write(trio, record("a"), args=("--class", "slow"))
    with directory_put_back(trio):
        trio("sensors", "a", "--move-to-class", "default")
        save(trio, "a")
    eventually(is_back)


def records_of_a_lost_sensor(cluster: Cluster, lateness: str, is_stable: bool) -> int:
    save(cluster, "a")
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", lateness, "--groups", 2)
    with directory_put_back(cluster):
        write(cluster, record("c"), args=("--class", "slow"))
        cluster("sensors", "c", "--move-to", 3)
        save(cluster, "c")
        stamp = save(cluster, "c")
        if is_stable:
            picture(cluster, stamp)
    cluster("recover", "--trust-disks")
    return len(rows(cluster, "range", "@1", stamp, "--sensors", "lost-*", "--current-names"))


def test_a_lost_sensor_comes_back_with_each_of_its_groups(cluster: Cluster) -> None:
    assert records_of_a_lost_sensor(cluster, "200ms", is_stable=True) == 3


def test_a_lost_sensor_comes_back_with_its_latest_records(cluster: Cluster) -> None:
    count = records_of_a_lost_sensor(cluster, "6s", is_stable=False)
    assert count == 3


def test_recover_does_not_wait_out_a_long_lateness(cluster: Cluster) -> None:
    save(cluster, "a")
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "1h")
    with directory_put_back(cluster):
        [saved] = write(cluster, record("c", True), args=("--class", "slow"))
    cluster("recover", "--trust-disks")
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "2ms")
    [row] = rows(cluster, "range", "@1", saved["stamp"], "--sensors", "lost-*", "--class", "slow",
                 "--current-names")
    assert row["values"]["c1"] is True
