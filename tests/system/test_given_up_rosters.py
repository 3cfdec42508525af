"""A roster that a forced recovery gave up never answers again, but a power cut is survived."""

import shutil
import time

import pytest
from harness import Cluster, eventually
from nodes import healthy, kill_nodes, paused, settle, start_nodes, state_of, status
from test_forced_recovery import assert_kept_or_lost
from usage import MakeCluster, agreed_digests, digest, digests, record, save, verdict


def is_set_aside(cluster: Cluster, node: int) -> bool:
    return len(list(cluster.data_dir(node).glob("*.former-1"))) == 2


def give_up_0_and_2(cluster: Cluster) -> str:
    """Gives the stamp of a record that only the new branch has."""
    cluster("replace", "--after", "never")
    save(cluster, "meter", 1)
    settle(cluster)
    kill_nodes(cluster, 0, 2)
    cluster("recover", "--trust-disks", "--yes")
    stamp = save(cluster, "meter", 2)
    eventually(lambda: status(cluster)["survives"] != "nothing")
    return stamp


@pytest.mark.parametrize("others_run", [True, False], ids=["beside the group", "alone"])
def test_an_empty_disk_does_not_revive_it(make_cluster: MakeCluster, others_run: bool) -> None:
    cluster = make_cluster(groups=1, spares=5)
    stamp = give_up_0_and_2(cluster)
    answer = digest(cluster, stamp)
    cluster.wipe(1)
    cluster("replace", 1)
    others = () if others_run else range(3, 8)
    kill_nodes(cluster, *others)

    start_nodes(cluster, 1, 0, 2)
    time.sleep(3)
    assert digest(cluster, stamp, wait="2s") in (answer, "exit 3", "exit 5")
    start_nodes(cluster, *others)
    eventually(lambda: is_set_aside(cluster, 0) and is_set_aside(cluster, 2))
    assert eventually(lambda: digest(cluster, stamp) == answer)


@pytest.mark.parametrize("reboots", [True, False], ids=["after a reboot", "beside its note"])
def test_an_old_disk_does_not_revive_it(make_cluster: MakeCluster, reboots: bool) -> None:
    cluster = make_cluster(groups=1, spares=2)
    with cluster.paused(1):
        image = shutil.copytree(cluster.data_dir(1), cluster.dir / "image")
    stamp = give_up_0_and_2(cluster)
    answer = digest(cluster, stamp)
    kill_nodes(cluster, 3, 4)
    if reboots:
        cluster.reset(1)
    cluster.wipe(1)
    shutil.copytree(image, cluster.data_dir(1))

    start_nodes(cluster, 1, 0, 2)
    time.sleep(3)
    assert digest(cluster, stamp, wait="2s") in (answer, "exit 3", "exit 5")
    start_nodes(cluster, 3, 4)
    # Node 1 only catches up, if its image has the very config that it was recovered from.
    eventually(lambda: is_set_aside(cluster, 0) and is_set_aside(cluster, 2))
    eventually(lambda: digests(cluster, stamp) == [answer] * 3)


def test_stand_ins_that_it_knew_as_drained_do_not_revive_it(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    cluster("drain", 3, 4)
    eventually(lambda: all((cluster.data_dir(node) / "nodes/drained").exists()
                           for node in range(3)))
    save(cluster, "meter", 1)
    with paused(cluster):
        for node in 0, 2:
            shutil.copy(cluster.data_dir(node) / "nodes/drained", cluster.dir / f"list-{node}")
    cluster("drain", "--undo", 3, 4)
    stamp = give_up_0_and_2(cluster)
    answer = digest(cluster, stamp)
    for node in 0, 2:  # As if they had died before they heard of that.
        shutil.copy(cluster.dir / f"list-{node}", cluster.data_dir(node) / "nodes/drained")
    kill_nodes(cluster, 3, 4)
    cluster.wipe(1)

    start_nodes(cluster, 1, 0, 2)
    assert digest(cluster, stamp, wait="5s") in (answer, "exit 3", "exit 5")


def test_the_directory_fences_a_replica_whose_peers_are_gone(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=5)
    give_up_0_and_2(cluster)
    cluster.kill(1)
    start_nodes(cluster, 0)
    eventually(lambda: is_set_aside(cluster, 0), 30)


def cut_power_and_lose_a_disk(cluster: Cluster, *staying_down: int,
                              dead: tuple[int, ...] = ()) -> None:
    """One of each group."""
    for node in set(cluster.nodes) - set(dead):
        cluster.reset(node)
    for group in range(cluster.groups):
        cluster.wipe(3 * group + 1)
    start_nodes(cluster, *(set(cluster.nodes) - {*staying_down, *dead}))


def test_a_power_cut_with_a_dead_disk_needs_no_operator(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=4)
    stamp = save(cluster, "meter")
    answer = digest(cluster, stamp)
    cluster("drain", 8, 9)
    kill_nodes(cluster, 8, 9)
    eventually(lambda: "would wait for nodes 8 and 9" in cluster("status").stdout)
    cluster("strike", 8, 9)
    assert "would wait" not in cluster("status").stdout

    cut_power_and_lose_a_disk(cluster, 7, dead=(8, 9))
    settle(cluster, *range(6))
    assert digest(cluster, stamp) == answer


def test_a_power_cut_beside_nodes_that_had_gone_needs_no_operator(
        make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    answer = digest(cluster, save(cluster, "meter"))
    cluster("replace", "--after", "2s")
    kill_nodes(cluster, 3, 4)
    eventually(lambda: all((cluster.data_dir(node) / "nodes/drained").exists()
                           for node in range(3)))
    for _ in range(2):
        for node in range(3):
            cluster.reset(node)
        start_nodes(cluster, 0, 1, 2)
        assert digest(cluster, "now") == answer
        cluster("replace", "--after", "1m")  # The directory has a new writer.


def test_crashed_nodes_need_no_others(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    answer = digest(cluster, save(cluster, "meter"))
    settle(cluster)
    kill_nodes(cluster, *cluster.nodes)
    start_nodes(cluster, 0, 1, 2)
    assert digest(cluster, "now") == answer


def test_a_restored_group_needs_no_others(make_cluster: MakeCluster) -> None:
    source, cluster = make_cluster(groups=1), make_cluster(groups=2)
    stamp = save(source, "meter")
    source("backup", "--to", vault := source.dir / "vault")
    kill_nodes(cluster, 2, 5)
    cluster("restore", "--from", vault, "--dataset", "live", "--as", "copy")
    assert digest(cluster, stamp, "--dataset", "copy") == digest(source, stamp)


def test_it_waits_if_two_silent_nodes_could_have_the_group(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    stamp = save(cluster, "meter")
    answer = digest(cluster, stamp)
    last = save(cluster, "meter")  # Each replica notes its frontier as the stream ends.
    last_answer = agreed_digests(cluster, last)[0]
    cluster("verify", "now")

    cut_power_and_lose_a_disk(cluster, 3, 4)
    eventually(lambda: "may have moved the group to nodes 3 and 4"
               in cluster("status", expect=None).stdout, 30)
    assert not healthy(cluster, 0)
    eventually(lambda: cluster("recover", "--trust-disks", "--yes", expect=None)
               and verdict(cluster, record("meter"), "--wait", "2s") == "saved")
    assert digest(cluster, stamp) == answer
    eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
    assert_kept_or_lost(cluster, last, last_answer,
                        cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])


def test_it_goes_on_and_loses_nothing_once_drained_nodes_are_struck(
        make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=4)
    answer = digest(cluster, save(cluster, "meter"))
    cluster("drain", 4, 5, 6)
    eventually(lambda: all((cluster.data_dir(node) / "nodes/drained").exists()
                           for node in range(4)))

    cut_power_and_lose_a_disk(cluster, 4, 5, 6)
    eventually(lambda: "nodes 4, 5 and 6, which do not answer"
               in cluster("status", expect=None).stdout, 30)
    cluster("strike", 5, 6)
    assert digest(cluster, "now") == answer
    assert cluster.json("dataset", "list", "--json")["datasets"][0]["lost"] == []


def test_only_a_dead_node_with_no_replica_is_struck(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    cluster("replace", "--after", "never")
    assert "is running" in cluster("strike", 3, expect=8).stderr
    kill_nodes(cluster, 2, 3)
    assert "still has a replica" in cluster("strike", 2, 3, expect=8).stderr
    assert "lists no node 9" in cluster("strike", 9, expect=None).stderr
    assert "struck" not in (cluster.dir / "cluster.toml").read_text()

    cluster("strike", 3)
    assert "is struck" in cluster("node", "--id", 3, "--dir", cluster.data_dir(3), expect=8).stderr
    cluster("strike", "--undo", 3)
    start_nodes(cluster, 3)
    eventually(lambda: state_of(cluster, 3) == "drained")
