"""A restore that has not ended is no fault of the cluster's."""

from harness import eventually
from usage import MakeCluster, save


def test_its_group_is_not_called_lost(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    save(cluster, "relay")
    cluster("backup", "--to", vault := cluster.dir / "vault")
    cluster.pause(3)  # The new group has this node, since it is idle, so the copy cannot end.
    restore = cluster.spawn("restore", "--from", vault, "--dataset", "live", "--as", "drill")
    eventually(lambda: "drill" in cluster("dataset", "list").stdout)
    restore.kill()
    assert restore.wait() != 0
    cluster.resume(3)
    assert "lost the disks" not in cluster("status", expect=None).stdout
    assert "has not caught up" not in cluster("replace", 0, "--no-wait", expect=None).stderr
