"""Data from another life of a group never passes for that of its present one."""

import shutil
import time
from pathlib import Path

import pytest
from harness import Cluster
from nodes import dead, kill_nodes, start_again_with_nothing, start_nodes
from usage import MakeCluster, agreed_digests, digests, now, rows, save


@pytest.mark.parametrize("origin", ["before-starting-again", "another-cluster"])
def test_a_foreign_folder_changes_no_answer(
        make_cluster: MakeCluster, tmp_path: Path, origin: str) -> None:
    cluster, old_disk = make_cluster(groups=1), tmp_path / "old-disk"
    for value in range(100, 115):
        save(cluster, "old-relay", value)
    cluster.down()
    cluster.data_dir(2).rename(old_disk)
    if origin == "another-cluster":
        (old_disk / ".owner").unlink()  # As `cp -a FROM/* TO/` leaves it out.
        cluster = make_cluster(groups=1)
    else:
        start_again_with_nothing(cluster)
    stamp = save(cluster, "new-relay", 7)
    before = agreed_digests(cluster, stamp)

    with dead(cluster, 2):
        shutil.rmtree(cluster.data_dir(2))
        old_disk.rename(cluster.data_dir(2))
    time.sleep(5)

    after = digests(cluster, stamp, wait="10s")
    assert after[:2] == before[:2]
    assert after[2] in (before[2], "exit 5")  # It may be refused.


@pytest.mark.parametrize("writes", [3, 12], ids=["soon", "many-terms-later"])
def test_a_node_that_returns_after_a_forced_recovery_changes_no_answer(
        trio: Cluster, writes: int) -> None:
    save(trio, "a")
    save(trio, "b")
    trio.kill(2)
    for value in range(2, 8):
        save(trio, "a", value)
    kill_nodes(trio, 0)
    trio.wipe(1)
    start_nodes(trio, 1, 2)
    time.sleep(2)
    trio("recover", "--trust-disks", "--yes")
    for value in range(100, 100 + writes):
        save(trio, "b", value)
    read = "range", "@0", now(), "--replica"
    expected = rows(trio, *read, 1)

    start_nodes(trio, 0)
    time.sleep(5)

    assert [rows(trio, *read, replica) for replica in range(3)] == [expected] * 3
