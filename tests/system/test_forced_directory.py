"""A forced recovery of the directory must not change the answers of groups that it did not harm."""

import signal

from harness import eventually
from nodes import kill_nodes, start_nodes
from usage import MakeCluster, now, save


def test_a_lost_rename_changes_no_stable_picture(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=3)
    for name in "filler", "slow":  # The second one's group is on nodes 3 to 5.
        cluster("dataset", "set", "live", "--class", name, "--lateness", "300ms")
    cluster("sensors", "a", "b", "--add", "v", "--class", "slow")
    save(cluster, "a", 1)
    save(cluster, "b", 2)
    cluster("verify", "now")
    cluster.kill(2, signal.SIGTERM)
    cluster("sensors", "a", "--rename", "x")
    cluster("sensors", "b", "--rename", "a")
    read = "at", now(1), "--sensors", "a", "--class", "slow", "--json", "--wait", "30s"
    before = cluster(*read).stdout
    kill_nodes(cluster, 0, 1)
    start_nodes(cluster, 2)
    eventually(lambda: cluster("recover", "--trust-disks", "--yes"))
    eventually(lambda: cluster(*read, expect=None).returncode in (0, 4))
    after = cluster(*read, expect=None)
    assert after.returncode == 4 or after.stdout == before
