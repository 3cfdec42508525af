"""A span that one replica alone has, since it was down while the retention was short."""

import signal
from pathlib import Path

from harness import Cluster, eventually
from nodes import settle, start_nodes, status
from test_spreading import MakeMachines, make_machines
from usage import EXPIRED, MakeCluster, digest, digests, save

__all__ = ["make_machines"]


def leave_a_span_to(cluster: Cluster, node: int) -> tuple[str, str]:
    """Gives an instant in that span, and its digest."""
    cluster("replace", "--after", "never")
    instant = save(cluster, "relay")
    cluster("verify", save(cluster, "relay"), "--wait", "60s")
    answer = digest(cluster, instant)
    cluster.kill(node, signal.SIGTERM)
    missed = save(cluster, "relay")
    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: all(digest(cluster, missed, "--replica", other) == EXPIRED
                           for other in {0, 1, 2} - {node}))
    cluster("dataset", "set", "live", "--retention", "forever")
    start_nodes(cluster, node)
    settle(cluster, 0, 1, 2)
    assert digests(cluster, instant) == [answer if each == node else EXPIRED for each in range(3)]
    return instant, answer


def test_a_move_for_spread_takes_another_replica(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "a"), (2, "b"), (3, "b")])
    instant, answer = leave_a_span_to(cluster, 2)
    cluster.add([(4, "c")])
    eventually(lambda: cluster.crowded(0))  # The directory has since heard from each node.
    cluster("replace", "--after", "3s")
    eventually(lambda: cluster.apart("rack"))
    assert sorted(status(cluster)["groups"][0]["members"]) == [0, 2, 3]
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
