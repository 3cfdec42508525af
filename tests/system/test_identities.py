"""Data from another life of a group never passes for that of its present one."""

import shutil
import time
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import dead, healthy, kill_nodes, settle, start_again_with_nothing, start_nodes
from test_forced_recovery import LOST
from usage import (HOLD_LEAD, HOLD_TRAIL, MakeCluster, Script, agreed_digests, digest, digests,
                   group_of, nanos, now, place, record, rows, save, verdict)


def warnings(cluster: Cluster) -> str:
    return str(cluster("status", expect=None).stdout)


def kept_rows(cluster: Cluster, end: str, *args: object) -> list[Any]:
    """All the records up to `end`, but for those of the spans that forced recoveries have lost."""
    def read() -> list[Any]:
        lost = cluster.json("dataset", "list", "--json")["datasets"][0]["lost"]
        edges = ["@0", *(span[edge] for span in lost for edge in ("after", "through")), end]
        return [row for span in zip(edges[::2], edges[1::2]) if nanos(span[0]) < nanos(span[1])
                for row in rows(cluster, "range", *span, *args)]
    return list(eventually(read))  # The catalogue lists a span soon after the group has it.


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

    eventually(lambda: "was set aside" in warnings(cluster))
    settle(cluster)
    assert digests(cluster, stamp) == before
    assert (cluster.data_dir(2) / "group-0.former-1" / "vote").exists()
    for folder in cluster.data_dir(2).glob("*.former-1"):
        shutil.rmtree(folder)
    eventually(lambda: "was set aside" not in warnings(cluster))


def test_a_foreign_folder_waits_by_name_while_its_group_has_no_majority(
        trio: Cluster, tmp_path: Path) -> None:
    save(trio, "old-relay")
    trio.down()
    trio.data_dir(2).rename(tmp_path / "old-disk")
    start_again_with_nothing(trio)
    stamp = save(trio, "new-relay", 7)
    before = agreed_digests(trio, stamp)

    with dead(trio):
        shutil.rmtree(trio.data_dir(2))
        (tmp_path / "old-disk").rename(trio.data_dir(2))
    eventually(lambda: "refuses node 2, whose data is of another life" in warnings(trio))
    assert digests(trio, stamp, wait="1s") == ["exit 5"] * 3

    trio.wipe(2)
    start_nodes(trio, 2)
    settle(trio)
    assert digests(trio, stamp) == before


def test_a_whole_group_of_another_life_neither_answers_nor_takes_records(
        cluster: Cluster, tmp_path: Path) -> None:
    place(cluster, "old-relay", 1)
    save(cluster, "old-relay")
    cluster.down()
    for node in 3, 4, 5:
        cluster.data_dir(node).rename(tmp_path / f"old-{node}")
    start_again_with_nothing(cluster)
    cluster("sensors", "first", "second", "--add", "v")
    cluster("sensors", "second", "--move-to", 1)

    with dead(cluster, 3, 4, 5):
        for node in 3, 4, 5:
            shutil.rmtree(cluster.data_dir(node))
            (tmp_path / f"old-{node}").rename(cluster.data_dir(node))

    eventually(lambda: "another life" in cluster("status").stdout)
    eventually(lambda: not healthy(cluster, 3))
    assert "another life" in cluster("at", "now", "--wait", "2s", expect=4).stderr


def test_a_drop_in_another_life_deletes_nothing(trio: Cluster, tmp_path: Path) -> None:
    trio("dataset", "drop", "live", "--yes")
    trio.down()
    trio.data_dir(2).rename(tmp_path / "old-disk")
    start_again_with_nothing(trio)
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)

    with dead(trio, 2):
        shutil.rmtree(trio.data_dir(2))
        (tmp_path / "old-disk").rename(trio.data_dir(2))

    eventually(lambda: digests(trio, stamp, wait="1s") == before)


@pytest.mark.parametrize("writes", [3, 12], ids=["soon", "many-terms-later"])
def test_a_node_that_returns_after_a_forced_recovery_changes_no_answer(
        trio: Cluster, writes: int) -> None:
    save(trio, "a")
    save(trio, "b")
    trio.kill(2)
    given_up = [save(trio, "a", value) for value in range(2, 8)]
    kill_nodes(trio, 0)
    trio.wipe(1)
    start_nodes(trio, 1, 2)
    time.sleep(2)
    trio("recover", "--trust-disks", "--yes")
    for value in range(100, 100 + writes):
        save(trio, "b", value)
    end = now()
    expected = kept_rows(trio, end, "--replica", 1)
    answer = digest(trio, end, "--replica", 1)  # It covers the records of the lost span too.
    assert [row["values"]["v"] for row in expected[-writes:]] == list(range(100, 100 + writes))

    start_nodes(trio, 0)

    eventually(lambda: "`group-0.former-1`" in warnings(trio) or "1 more" in warnings(trio))
    settle(trio)
    assert [kept_rows(trio, end, "--replica", replica) for replica in range(3)] == [expected] * 3
    assert agreed_digests(trio, end)[0] == answer
    for stamp in given_up[0], given_up[-1]:
        assert digests(trio, stamp) == [LOST] * 3


def test_a_running_writer_and_a_paused_replica_outlast_a_forced_recovery(cluster: Cluster) -> None:
    cluster("replace", "--after", "never")
    save(cluster, "first")
    save(cluster, "relay")
    assert group_of(cluster, "relay") == 1
    script = Script(cluster)
    script.save("relay", 2)
    cluster.kill(5)
    script.keep_saving(0.5, "relay", value=3)
    given_up = script.save("relay", 3)

    with cluster.paused(3):
        cluster.wipe(4)
        start_nodes(cluster, 4, 5)
        eventually(lambda: "Recovered" in cluster(
            "recover", "--trust-disks", "--yes", expect=None).stdout)
        end = script.save("relay", 4)
        expected = kept_rows(cluster, end, "--replica", 1)
        answer = digest(cluster, end, "--replica", 1)
        assert expected[-1]["values"]["v"] == 4

    eventually(lambda: "was set aside" in warnings(cluster))
    script.save("relay", 5)
    settle(cluster)
    assert [kept_rows(cluster, end, "--replica", replica) for replica in range(3)] == [expected] * 3
    assert agreed_digests(cluster, end)[0] == answer
    assert digests(cluster, given_up) == [LOST] * 3


def test_a_sensor_that_the_directory_lost_passes_its_records_to_no_other(cluster: Cluster) -> None:
    cluster("replace", "--after", "never")
    save(cluster, "first")
    cluster.kill(2)
    stamp = save(cluster, "forgotten", 5)
    assert group_of(cluster, "forgotten") == 1
    kill_nodes(cluster, 0)
    cluster.wipe(1)
    start_nodes(cluster, 1, 2)
    eventually(lambda: "Recovered" in cluster(
        "recover", "--trust-disks", "--yes", expect=None).stdout)
    cluster("recover", "--trust-disks", "--yes")

    end = save(cluster, "newcomer", 7)
    assert [row["values"] for row in kept_rows(cluster, end, "--sensors", "newcomer")] == [{"v": 7}]
    [lost] = rows(cluster, "range", "@0", end, "--sensors", "lost-1")
    assert (lost["stamp"], lost["values"]) == (stamp, {"c1": 5})


def test_settings_that_the_directory_lost_come_back_from_the_groups(cluster: Cluster) -> None:
    cluster("replace", "--after", "never")
    cluster("dataset", "set", "live", "--retention", "1h")
    stamp = save(cluster, "relay")
    cluster.kill(2)
    cluster("dataset", "set", "live", "--retention", "30d")
    cluster("hold", "add", stamp, stamp, "--why", "a fault")
    kill_nodes(cluster, 0)
    cluster.wipe(1)
    start_nodes(cluster, 1, 2)
    eventually(lambda: "Recovered" in cluster(
        "recover", "--trust-disks", "--yes", expect=None).stdout)

    eventually(lambda: "30d" in cluster("dataset", "list").stdout)
    [hold] = cluster.json("hold", "list", "--json")["holds"]  # The groups know only what they keep.
    assert (nanos(hold["from"]), nanos(hold["to"])) == (nanos(stamp) - HOLD_LEAD,
                                                        nanos(stamp) + HOLD_TRAIL)


def test_a_directory_that_is_put_back_gives_out_no_id_again(trio: Cluster, tmp_path: Path) -> None:
    save(trio, "first")
    with dead(trio):
        for node in trio.nodes:
            shutil.copytree(trio.data_dir(node) / "directory", tmp_path / f"old-{node}")
    settle(trio)
    save(trio, "forgotten", 5)
    with dead(trio):
        for node in trio.nodes:
            shutil.rmtree(trio.data_dir(node) / "directory")
            (tmp_path / f"old-{node}").rename(trio.data_dir(node) / "directory")
    settle(trio)

    assert "the directory has lost sensors" in verdict(trio, record("newcomer", 7))
    trio("recover", "--trust-disks", "--yes")
    found = rows(trio, "range", "@0", save(trio, "newcomer", 7), "--sensors", "newcomer")
    assert [row["values"] for row in found] == [{"v": 7}]
