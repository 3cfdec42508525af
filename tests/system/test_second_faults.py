"""A second fault soon after the first needs no operator."""

import os
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import healthy, kill_nodes, settle, start_nodes, status
from python_package import freezeframe as ff
from steady_load import SteadyLoad
from test_spreading import MakeMachines, make_machines
from usage import MakeCluster, digest, digests, now, picture, place, save

__all__ = ["make_machines"]


def blocks_of(cluster: Cluster, node: int) -> dict[Path, int]:
    return {file: file.stat().st_ino for file in cluster.data_dir(node).glob("group-0/history/*")
            if len(file.name) == 16}


def with_blocks(make_cluster: MakeCluster) -> tuple[Cluster, str]:
    """One group and a spare. Gives an instant that is beneath each replica's base."""
    cluster = make_cluster(groups=1, spares=1)
    old = save(cluster, "relay")
    with ff.connect(cluster.file).writer() as writer:
        writer.declare(["camera"], {"frame": "V65536"})
        for _ in range(700):
            writer.append("camera", {"frame": os.urandom(65536)})
    eventually(lambda: all(len(blocks_of(cluster, node)) > 1 for node in range(3)))
    return cluster, old


def first_group(cluster: Cluster) -> Any:
    return status(cluster)["groups"][0]


def await_members(cluster: Cluster, *nodes: int) -> None:
    def is_so() -> bool:
        group = first_group(cluster)
        return sorted(group["members"]) == list(nodes) and not group["replacing"]
    eventually(is_so)


def lose_node_0(cluster: Cluster) -> None:
    cluster("replace", "--after", "90s")  # The history waits for so long, and the vote a sixth.
    cluster.kill(0)
    await_members(cluster, 1, 2, 3)


@pytest.mark.parametrize("loses_its_disk", [False, True], ids=["reset", "lost disk"])
def test_a_newcomer_votes_before_it_has_the_history(make_cluster: MakeCluster,
                                                    loses_its_disk: bool) -> None:
    cluster, old = with_blocks(make_cluster)
    answer = digest(cluster, old)
    lose_node_0(cluster)
    short = first_group(cluster)["short_of_copies"]
    assert (short["copies"], short["fetching"]) == (2, [3])
    assert "has 2 of 3 copies, until node 3 has fetched it" in cluster("status").stdout
    assert not blocks_of(cluster, 3) and not healthy(cluster, 3)
    assert sorted(digests(cluster, old, wait="1s")) == sorted([answer, answer, "exit 5"])
    cluster("hold", "add", old, now(), "--why", "a trip")
    cluster("backup", "--to", cluster.dir / "vault")

    eventually(lambda: cluster("can-stop", 1, expect=None).returncode == 0)
    cluster.reset(1)
    if loses_its_disk:
        cluster.wipe(1)
    stamp = save(cluster, "relay", 2)
    start_nodes(cluster, 1)
    settle(cluster, 1, 2, 3)
    assert first_group(cluster)["short_of_copies"] is None
    assert digests(cluster, old) == [answer] * 3
    assert picture(cluster, stamp, "--sensors", "relay")[0]["values"] == {"v": 2}


def test_a_node_that_only_rebooted_takes_its_place_back(make_cluster: MakeCluster) -> None:
    cluster, old = with_blocks(make_cluster)
    answer = digest(cluster, old)
    blocks = blocks_of(cluster, 0)
    lose_node_0(cluster)
    start_nodes(cluster, 0)
    await_members(cluster, 0, 1, 2)
    assert blocks.items() <= blocks_of(cluster, 0).items()
    assert digests(cluster, old) == [answer] * 3


def test_nodes_in_use_take_the_copies_of_a_lost_site(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(node + 1, f"{'abc'[node % 3]}/{node}") for node in range(6)])
    cluster("replace", "--after", "2s")
    with SteadyLoad(cluster) as load:
        kill_nodes(cluster, 0, 3)
        cluster("can-stop", 1, "--wait", "60s")
        cluster("replace", "--after", "never")
        cluster.reset(1)
        load.wait_for_progress()
        start_nodes(cluster, 1)
        settle(cluster, 1)
        cluster("replace", "--after", "2s")
        start_nodes(cluster, 0, 3)
        eventually(lambda: status(cluster)["survives"] == "site" and cluster.apart())


def test_dead_nodes_of_other_groups_stop_no_recovery(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=3)
    place(cluster, "meter", 1)
    stamp = save(cluster, "meter")
    answer = digest(cluster, stamp)
    settle(cluster)
    kill_nodes(cluster, 0, 6)
    for node in 3, 4:
        cluster.reset(node)
    start_nodes(cluster, 3, 4)
    save(cluster, "meter")
    assert digest(cluster, stamp) == answer


@pytest.mark.parametrize("policy", ["wait", "trust"])
def test_a_blackout_in_which_one_node_stays_dead(cluster: Cluster, policy: str) -> None:
    cluster("dataset", "set", "live", "--after-power-loss", policy)
    assert cluster.json("dataset", "list", "--json")["datasets"][0]["after_power_loss"] == policy
    place(cluster, "meter", 0)
    stamp = save(cluster, "meter")
    answer = digest(cluster, stamp)
    settle(cluster)
    for node in cluster.nodes:
        cluster.reset(node)
    start_nodes(cluster, 1, 2, 3, 4, 5)
    if policy == "wait":
        assert digest(cluster, "now", wait="3s") in ("exit 3", "exit 5")
        start_nodes(cluster, 0)
    save(cluster, "meter")
    assert digest(cluster, stamp) == answer
    assert cluster.json("dataset", "list", "--json")["datasets"][0]["lost"] == []


def test_trusted_disks_revive_no_roster_that_was_given_up(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    cluster("dataset", "set", "live", "--after-power-loss", "trust")
    cluster("replace", "--after", "never")
    settle(cluster)
    kill_nodes(cluster, 0, 2)
    cluster("recover", "--trust-disks", "--yes")
    stamp = save(cluster, "meter")
    answer = digest(cluster, stamp)
    kill_nodes(cluster, 1, 3, 4)
    start_nodes(cluster, 0, 2)
    assert digest(cluster, stamp, wait="3s") in ("exit 3", "exit 5")
    start_nodes(cluster, 1, 3, 4)
    eventually(lambda: digest(cluster, stamp) == answer)


def test_can_stop_allows_only_what_every_group_survives(cluster: Cluster) -> None:
    assert "would go on without node 4" in cluster("can-stop", 4, "--wait", "60s").stdout
    assert "group 1 would have too few" in cluster("can-stop", 3, 4, expect=8).stderr
    assert "lists no node 9" in cluster("can-stop", 9, expect=None).stderr
    cluster.kill(3)
    cluster("can-stop", 3, "--wait", "60s")
    refusal = cluster.json("can-stop", 4, "--json", expect=8)
    assert not refusal["can_stop"] and 1 in [each["group"] for each in refusal["obstacles"]]
    waiting = cluster.spawn("can-stop", 4, "--wait", "100s")
    assert waiting.stderr and "Waiting" in waiting.stderr.readline()
    start_nodes(cluster, 3)
    assert waiting.wait() == 0
