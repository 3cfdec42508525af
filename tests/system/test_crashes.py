"""One replica is dead, and the process of another crashes."""

import contextlib
import shutil
from pathlib import Path

import pytest
from harness import Cluster, eventually
from nodes import held_by, kill_nodes, start_nodes, state_of, status
from steady_load import SteadyLoad
from test_spreading import Machines
from usage import MakeCluster, digest, digests, save, within


def members(cluster: Cluster) -> list[int]:
    return sorted(status(cluster)["groups"][0]["members"])


def test_the_group_goes_on_and_a_spare_joins(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    cluster("replace", "--after", "never")
    with SteadyLoad(cluster) as load:
        cluster.kill(2)
        for node in 1, 0, 1, 1:
            load.wait_for_progress()
            cluster.kill(node)
            start_nodes(cluster, node)
            load.wait_for_progress()
            cluster("replace", "--after", "1h")  # The directory has gone on too.
        cluster("replace", "--after", "1s")
        eventually(lambda: members(cluster) == [0, 1, 3] and
                   not status(cluster)["groups"][0]["replacing"])


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_no_crash_makes_a_bad_disk_trusted(trio: Cluster, tmp_path: Path, disk: str) -> None:
    save(trio, "relay")
    with trio.paused(1):
        shutil.copytree(trio.data_dir(1), tmp_path / "old")
    with trio.paused(0):
        instant = save(trio, "relay")
        answer = digest(trio, instant)
        trio.kill(2)
        trio.wipe(1)
    if disk == "old":
        shutil.copytree(tmp_path / "old", trio.data_dir(1), dirs_exist_ok=True)
    for _ in range(2):
        start_nodes(trio, 1)
        eventually(lambda: state_of(trio, 1) == "recovering")
        assert not within(1, lambda: state_of(trio, 1) != "recovering")
        trio.kill(1)
    start_nodes(trio, 1, 2)
    eventually(lambda: digests(trio, instant) == [answer] * 3)


def test_after_a_reboot_status_says_why_the_group_waits(trio: Cluster) -> None:
    save(trio, "relay")
    trio.kill(2)
    trio.reset(1)
    start_nodes(trio, 1)
    eventually(lambda: state_of(trio, 1) == "recovering" and held_by(trio) == "replica")
    why = status(trio)["held_by"]["why"]
    assert "disk of node 1 cannot be shown to be up to date" in why
    assert "`freezeframe recover --trust-disks`" in why


def test_status_gives_the_command_for_a_group_with_one_replica_left(cluster: Cluster) -> None:
    eventually(lambda: len(status(cluster)["groups"][1]["members"]) == 3)
    kill_nodes(cluster, 3, 4)
    eventually(lambda: "gone for good, run `freezeframe recover --trust-disks`"
               in cluster("status").stdout)
    eventually(lambda: "so group 1 has stopped" in cluster("status").stdout)


def test_status_does_not_guess_where_a_directory_that_is_down_lies(tmp_path: Path) -> None:
    with contextlib.closing(Machines(tmp_path / "machines")) as cluster:
        racks = "main/a main/b main/c main/a dr/a dr/b dr/c".split()
        cluster.add(list(enumerate(racks, 1)), spares=4)
        directory = status(cluster)["directory"]
        roster = sorted(directory["members"] + directory["learners"])
        assert roster != [0, 1, 2]
        kill_nodes(cluster, *roster)
        why = "can only be on nodes {}, {} and {}.".format(*roster)
        eventually(lambda: why in cluster("status").stdout)
        assert status(cluster)["crowded"] == []
