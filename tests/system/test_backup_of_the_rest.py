"""One dataset's trouble does not stop the backup of the others."""

import json
import signal
from pathlib import Path

import pytest
from harness import PATIENCE_S, Cluster, eventually, pause_process
from nodes import dead, kill_nodes, settle
from slow_links import from_afar
from test_backup_earlier_copies import back_up, counts, names, vault
from usage import MakeCluster, now, record, rows, save, write

__all__ = ["vault"]


@pytest.mark.parametrize("sign", ["group-1", "group-1/vote"])
def test_a_dataset_whose_restore_has_not_ended_is_left_out(
        trio: Cluster, make_cluster: MakeCluster, vault: Path, sign: str) -> None:
    save(trio, "relay")
    back_up(trio, vault)
    command = "restore", "--from", vault, "--dataset", "live", "--as", "copy"

    def has_got_there() -> bool:
        return all((trio.data_dir(node) / sign).exists() for node in trio.nodes)

    with from_afar(trio, 0, is_cut=has_got_there) as file:
        restore = trio.spawn(*command, "--cluster", file)
        while not has_got_there():
            assert restore.poll() is None
        restore.kill()
        restore.wait()
    save(trio, "relay")
    assert counts(back_up(trio, vault)) == {"live": 2}
    new = make_cluster(groups=1)
    new("restore", "--from", vault)
    assert names(new) == ["live"]
    trio(*command)
    assert counts(back_up(trio, vault)) == {"copy": 2, "live": 2}


def test_a_dataset_that_cannot_be_copied_stays_as_the_last_backup_had_it(
        cluster: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    cluster("replace", "--after", "never")
    cluster("dataset", "create", "west")
    save(cluster, "relay")
    back_up(cluster, vault)
    save(cluster, "later")
    write(cluster, record("breaker"), args=("--dataset", "west"))
    with dead(cluster, 3, 4, 5):
        cluster("backup", "--to", vault, expect=5)
        assert counts(cluster.json("backup", "--check", vault, "--json")) == {"live": 1, "west": 1}
    new = make_cluster(groups=1)
    assert "could not copy 'live'" in new("restore", "--from", vault).stderr
    assert "later" not in new("sensors").stdout
    assert len(rows(new, "range", "@1", now(), "--dataset", "west")) == 1
    settle(cluster)
    assert counts(back_up(cluster, vault)) == {"live": 2, "west": 1}


def test_a_dropped_namesake_is_not_taken_for_a_dataset_that_was_never_copied(
        cluster: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    cluster("replace", "--after", "never")
    save(cluster, "relay")
    back_up(cluster, vault)
    cluster("dataset", "create", "west")
    cluster("dataset", "drop", "live", "--yes")
    cluster("dataset", "create", "live")
    cluster("rebalance", "--add-groups", 1)
    kill_nodes(cluster, 3, 4, 5)
    cluster("backup", "--to", vault, expect=5)
    new = make_cluster(groups=1)
    assert "--copy" in new("restore", "--from", vault, "--dataset", "live", expect=1).stderr
    new("restore", "--from", vault, "--dataset", "live", "--copy", 1)


def test_a_backup_follows_a_group_to_other_nodes(make_cluster: MakeCluster, vault: Path) -> None:
    cluster = make_cluster(groups=1, spares=3)
    save(cluster, "relay")
    cluster("dataset", "set", "live", "--lateness", "3s")
    backup = cluster.spawn("backup", "--to", vault, "--json")
    eventually((vault / "group-0").exists)
    pause_process(backup.pid)
    cluster("drain", 0, 1, 2)
    backup.send_signal(signal.SIGCONT)
    report, error = backup.communicate(timeout=PATIENCE_S)
    assert backup.returncode == 0 and counts(json.loads(report)) == {"live": 1}, error
