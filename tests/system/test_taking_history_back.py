"""History that no replica has fetched comes back from whichever node returns with it."""

import os

from harness import Cluster, eventually
from nodes import kill_nodes, settle, start_nodes, status
from python_package import freezeframe as ff
from test_spools_of_callers import add_to_group_1
from usage import MakeCluster, digest, now, place, save

UNAVAILABLE = "exit 5"


def blocks_of(cluster: Cluster, node: int) -> list[str]:
    return [str(file) for file in cluster.data_dir(node).glob("group-1/history/*")
            if len(file.name) == 16]


def make_blocks_without_node_3(cluster: Cluster) -> dict[str, str]:
    """Node 3 dies with the first instant in its log. Its peers make blocks of that and the second.

    Gives the digests of both.
    """
    cluster("replace", "--after", "never")
    place(cluster, "relay", 1)
    first = save(cluster, "relay")
    cluster("verify", first, "--wait", "60s")
    for _ in range(2):  # Node 3 notes what is final along with a later write.
        cluster("verify", save(cluster, "relay"), "--wait", "60s")
    cluster.kill(3)
    second = save(cluster, "relay")
    with ff.connect(cluster.file).writer() as writer:
        writer.declare(["camera"], {"frame": "V65536"})
    cluster("sensors", "camera", "--move-to", 1)
    with ff.connect(cluster.file).writer() as writer:
        def has_blocks() -> bool:
            for _ in range(100):
                writer.append("camera", {"frame": os.urandom(65536)})
            writer.flush()
            return all(any(os.path.getsize(file) > 65536 for file in blocks_of(cluster, node))
                       for node in (4, 5))
        eventually(has_blocks)
    return {instant: digest(cluster, instant) for instant in (first, second)}


def await_newcomer(cluster: Cluster) -> None:
    cluster("replace", "--after", "60s")  # The history waits for so long, and the vote a sixth.

    def has_it() -> bool:
        group = status(cluster)["groups"][1]
        return len(group["members"]) == 3 and 3 not in group["members"] and not group["replacing"]
    eventually(has_it)


def test_after_a_forced_recovery_on_a_newcomer(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=3)
    (first, first_answer), (second, second_answer) = make_blocks_without_node_3(cluster).items()
    await_newcomer(cluster)
    kill_nodes(cluster, 4, 5)
    eventually(lambda: "keep the missing nodes' disks" in cluster("recover", expect=None).stderr)
    eventually(lambda: cluster("recover", "--trust-disks", expect=None).returncode == 0)
    cluster("replace", "--after", "never")
    assert digest(cluster, first, wait="1s") == UNAVAILABLE
    assert "delete nothing from their disks" in cluster("status", expect=None).stdout

    start_nodes(cluster, 3)
    eventually(lambda: digest(cluster, first, wait="1s") == first_answer)
    assert digest(cluster, second, wait="1s") == UNAVAILABLE
    assert (cluster.data_dir(3) / "group-1.former-1").exists()
    assert "0 of 3 copies" in cluster("drain", 3, expect=5).stderr

    start_nodes(cluster, 4)
    eventually(lambda: digest(cluster, second, wait="1s") == second_answer)
    eventually(lambda: status(cluster)["groups"][1]["short_of_copies"] is None)
    settle(cluster, *status(cluster)["groups"][1]["members"])
    for instant in first, second, now():
        cluster("verify", instant, "--wait", "60s")
    assert digest(cluster, first) == first_answer
    cluster("backup", "--to", cluster.dir / "vault")


def test_from_the_log_of_a_replica_that_has_left(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=1)
    (first, answer), (second, _) = make_blocks_without_node_3(cluster).items()
    await_newcomer(cluster)
    cluster("replace", "--after", "never")
    for block in blocks_of(cluster, 4) + blocks_of(cluster, 5):
        os.unlink(block)
    cluster.kill(4)  # So that the newcomer waits no longer.
    cluster("drain", 3)  # So that it does not take its place back.
    start_nodes(cluster, 3)
    eventually(lambda: digest(cluster, first, "--replica", 0, wait="1s") == answer)
    assert digest(cluster, second, "--replica", 0, wait="1s") == UNAVAILABLE


def test_history_that_never_returns_stops_neither_rollups_nor_backups(
        make_cluster: MakeCluster) -> None:
    def has_expired(instant: str) -> bool:
        return cluster("at", instant, "--sensors", "relay", expect=None).returncode == 4

    cluster = make_cluster(groups=2, spares=3)
    vault = cluster.dir / "vault"
    add_to_group_1(cluster, "relay")
    cluster("dataset", "set", "live", "--rollup", "10ms", "--retention", "1s", "--yes")
    rolled_up = save(cluster, "relay")
    eventually(lambda: has_expired(rolled_up))
    cluster("dataset", "set", "live", "--retention", "1h")
    make_blocks_without_node_3(cluster)
    await_newcomer(cluster)
    kill_nodes(cluster, 4, 5)
    eventually(lambda: cluster("recover", "--trust-disks", expect=None).returncode == 0)
    cluster("replace", "--after", "never")

    later = save(cluster, "relay")
    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: has_expired(later))
    cluster("dataset", "set", "live", "--retention", "1h")
    eventually(lambda: "lacks the rollups of group 1"
               in cluster("backup", "--to", vault, expect=None).stderr)
    newest = save(cluster, "relay")
    cluster("backup", "--to", vault)
    cluster("restore", "--from", vault, "--dataset", "live", "--as", "copy")
    assert digest(cluster, newest, "--dataset", "copy") == digest(cluster, newest)
