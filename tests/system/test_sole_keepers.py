"""A span that one replica alone has, since it was down while the retention was short."""

import shutil
import signal
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import dead, kill_nodes, paused, settle, start_nodes, status
from test_spreading import MakeMachines, make_machines
from usage import EXPIRED, MakeCluster, digest, digests, now, save, sleep_until

__all__ = ["make_machines"]


def expire_all(cluster: Cluster, *running: int) -> None:
    missed = save(cluster, "relay")
    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: all(digest(cluster, missed, "--replica", node) == EXPIRED
                           for node in running))
    cluster("dataset", "set", "live", "--retention", "forever")


def leave_a_span_to(cluster: Cluster, node: int) -> tuple[str, str]:
    """Gives an instant in that span, and its digest."""
    cluster("replace", "--after", "never")
    instant = save(cluster, "relay")
    cluster("verify", save(cluster, "relay"), "--wait", "60s")
    answer = digest(cluster, instant)
    cluster.kill(node, signal.SIGTERM)
    expire_all(cluster, *{0, 1, 2} - {node})
    start_nodes(cluster, node)
    settle(cluster, 0, 1, 2)
    assert digests(cluster, instant) == [answer if each == node else EXPIRED for each in range(3)]
    return instant, answer


def test_a_move_for_spread_keeps_it(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "a"), (2, "b"), (3, "b")])
    instant, answer = leave_a_span_to(cluster, 2)
    cluster.add([(4, "c")])
    cluster("replace", "--after", "1s")
    eventually(lambda: cluster.apart("rack"))
    group = status(cluster)["groups"][0]
    assert sorted(group["members"] + group["learners"]) == [0, 1, 3], "the keeper was to leave"
    assert answer in digests(cluster, instant)


def leave_a_span_to_two(cluster: Cluster) -> list[tuple[str, str]]:
    first = leave_a_span_to(cluster, 2)
    # Node 2 misses the second span altogether, and node 1 only its expiry.
    cluster.kill(2, signal.SIGTERM)
    instant = save(cluster, "relay")
    save(cluster, "relay")
    second = instant, digest(cluster, instant)
    cluster.kill(1, signal.SIGTERM)
    shutil.copytree(cluster.data_dir(1), old := cluster.dir / "before")
    start_nodes(cluster, 1)
    expire_all(cluster, 0, 1)
    cluster.wipe(1)
    start_nodes(cluster, 1, 2)
    settle(cluster, 0, 1, 2)
    cluster.wipe(1)
    shutil.copytree(old, cluster.data_dir(1), dirs_exist_ok=True)
    start_nodes(cluster, 1)
    settle(cluster, 0, 1, 2)
    for instant, answer in first, second:
        assert sorted(digests(cluster, instant)) == sorted([answer, EXPIRED, EXPIRED])
    return [first, second]


def test_a_move_for_spread_keeps_one_of_each_replica(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "a"), (2, "b"), (3, "b")])
    first, second = leave_a_span_to_two(cluster)
    cluster.add([(4, "c")])
    cluster("replace", "--after", "1s")
    eventually(lambda: cluster.apart("rack"))
    for instant, answer in first, second:
        assert answer in digests(cluster, instant)


def test_a_node_that_has_just_returned_is_not_taken_for_dead(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=2)
    cluster("replace", "--after", "never")
    kill_nodes(cluster, 2, 5)
    sleep_until(now(5))  # An absence of two of the directory's rounds.
    start_nodes(cluster, 2)
    settle(cluster, 2)
    cluster("replace", "--after", "1s")
    eventually(lambda: len(status(cluster)["groups"][1]["members"]) == 3)
    group = status(cluster)["groups"][0]
    assert not group["replacing"] and sorted(group["members"] + group["learners"]) == [0, 1, 2]


@pytest.mark.parametrize("away", [paused, dead])
def test_one_that_is_replaced_while_away_hands_it_over(make_cluster: MakeCluster,
                                                       away: Any) -> None:
    cluster = make_cluster(groups=1, spares=1)
    instant, answer = leave_a_span_to(cluster, 1)
    with away(cluster, 1):
        cluster("replace", 1)
        assert answer not in digests(cluster, instant)
    eventually(lambda: not (cluster.data_dir(1) / "group-0" / "base").exists())
    assert answer in digests(cluster, instant)


def test_one_that_never_came_back_in_time_hands_over_its_log(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    cluster("replace", "--after", "never")
    instant = save(cluster, "relay")
    cluster("verify", save(cluster, "relay"), "--wait", "60s")
    answer = digest(cluster, instant)
    with dead(cluster, 2):
        expire_all(cluster, 0, 1)
        cluster("replace", 2)
        assert answer not in digests(cluster, instant)
    eventually(lambda: (cluster.data_dir(2) / "group-0" / "retired").exists())
    assert answer in digests(cluster, instant)


def test_its_replacement_copies_it(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    instant, answer = leave_a_span_to(cluster, 1)
    cluster("replace", 1)
    assert answer in digests(cluster, instant)


def test_a_backup_copies_it(trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    instant, answer = leave_a_span_to(trio, 0)
    trio("backup", "--to", tmp_path / "vault")
    new = make_cluster(groups=1)
    new("restore", "--from", tmp_path / "vault")
    assert digests(new, instant) == [answer] * 3


def test_a_backup_copies_one_of_each_replica(trio: Cluster, tmp_path: Path) -> None:
    spans = leave_a_span_to_two(trio)
    for _ in "first", "again":
        trio("backup", "--to", vault := tmp_path / "vault")
    [copy] = trio.json("backup", "--check", vault, "--json")["earlier"]
    trio("restore", "--from", vault, "--dataset", "live", "--as", "a")
    trio("restore", "--from", vault, "--dataset", "live", "--copy", copy["copy"], "--as", "b")
    for instant, answer in spans:
        assert answer in [digest(trio, instant, "--dataset", name) for name in "ab"]
