"""A group that has restarted waits for a client. Whatever command comes first must be that one."""

import time
from pathlib import Path

import pytest
from harness import Cluster, eventually
from nodes import kill_nodes, start_nodes
from usage import nanos, now, picture, place, record, save, sleep_until, verdict


@pytest.fixture
def stamp(cluster: Cluster) -> str:
    """Of a record in group 0, saved after a restart. Nobody has spoken to group 1 since."""
    place(cluster, "busy", 0)
    place(cluster, "quiet", 1)
    save(cluster, "quiet")
    kill_nodes(cluster, *cluster.nodes)
    time.sleep(3)
    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: verdict(cluster, record("busy")) == "saved")
    time.sleep(2)
    return save(cluster, "busy")


def test_a_backup_has_what_was_saved_since(cluster: Cluster, stamp: str, tmp_path: Path) -> None:
    assert nanos(cluster.json("backup", "--to", tmp_path / "vault", "--json")["at"]) >= nanos(stamp)


def test_a_shorter_retention_asks(cluster: Cluster, stamp: str) -> None:
    cluster("dataset", "set", "live", "--retention", "1s", expect=8)


def test_a_rename_does_not_reach_back(cluster: Cluster, stamp: str) -> None:
    sleep_until(stamp, 0.5)
    cluster("sensors", "quiet", "--rename", "still")
    assert [each["sensor"] for each in picture(cluster, stamp)] == ["busy", "quiet"]
    assert [each["sensor"] for each in picture(cluster, now())] == ["busy", "still"]
