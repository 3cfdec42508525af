"""A hold or a longer retention that was confirmed keeps its history on every replica."""

import random
import shutil
import time
from pathlib import Path

import pytest
from clocks import DAY, Clock, forget_the_time
from disks import MB, fill, make_room
from harness import Cluster, eventually
from nodes import dead, kill_nodes, settle, start_nodes
from usage import (EXPIRED, MS, MakeCluster, agreed_digests, digests, load, loaded, now, picture,
                   place, record, save, shifted, sleep_until, verdict)


@pytest.mark.parametrize("change", ["hold", "retention"])
def test_a_replica_that_was_paused_keeps_what_was_protected_meanwhile(
        trio: Cluster, change: str) -> None:
    trio("dataset", "set", "live", "--retention", "22s", "--yes")
    load(trio, 400, 1000, seconds=3).wait()
    event = now(-1)
    before = agreed_digests(trio, event)

    load(trio, 400, 1000)  # A new one: an idle side stream from before would hold the base back.
    sleep_until(event, 8)
    with trio.paused(0):
        sleep_until(event, 14)  # So it has much to fetch before it holds the next term's cuts.
        if change == "hold":
            trio("hold", "add", shifted(event, -500 * MS), shifted(event, 500 * MS),
                 "--why", "line fault")
        else:
            trio("dataset", "set", "live", "--retention", "forever")
        sleep_until(event, 25)
    time.sleep(4)
    settle(trio)

    assert digests(trio, event) == before


def test_a_replica_whose_disk_was_full_keeps_a_hold(
        make_cramped: MakeCluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cramped({2: 300})
    cluster("dataset", "set", "live", "--retention", "12s", "--yes")
    loaded(cluster)
    first, last = save(cluster, "relay", 1), save(cluster, "relay", 2)
    before = agreed_digests(cluster, last)

    fill(cluster.data_dir(2), leaving=20 * MB)
    time.sleep(2)
    cluster("hold", "add", first, last, "--why", "line 7 fault")
    sleep_until(last, 17)
    make_room(cluster.data_dir(2))
    time.sleep(4)
    settle(cluster)

    assert digests(cluster, last) == before
    cluster("backup", "--to", tmp_path / "vault")
    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    assert digests(restored, last) == before


def test_a_hold_that_races_with_expiry_is_kept_or_refused(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    loaded(trio, sensors=50, rate=1000)
    time.sleep(3)
    draw = random.Random(1).uniform
    confirmed: list[str] = []
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline and len(confirmed) < 150:
        start = now(-draw(1.95, 2.3))
        added = trio("hold", "add", start, shifted(start, MS), "--why", "a fault", expect=None)
        confirmed += [start] * (added.returncode == 0)
        time.sleep(draw(0, 0.05))
    time.sleep(3)

    assert confirmed
    for start in confirmed:
        agreed_digests(trio, start)


def test_a_retention_that_was_lengthened_in_an_outage_is_obeyed(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--retention", "15s", "--yes")
    place(cluster, "relay", 1)
    stamp = save(cluster, "relay")
    before = agreed_digests(cluster, stamp)

    with dead(cluster, 3, 4, 5):
        longer = cluster("dataset", "set", "live", "--retention", "30d", expect=None)
        sleep_until(stamp, 22)
    time.sleep(4)

    assert longer.returncode == 5 and "may still delete" in longer.stderr
    assert digests(cluster, stamp) == before


def test_a_hold_binds_groups_whose_settings_the_directory_had_lost(
        trio: Cluster) -> None:
    trio("replace", "--after", "never")
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)
    folders = [trio.data_dir(node) / "directory" for node in trio.nodes]
    with dead(trio, 0):
        shutil.copytree(folders[0], trio.dir / "old")
    settle(trio)
    for hours in range(1, 5):
        trio("dataset", "set", "live", "--retention", f"{hours}h", "--yes")
    with dead(trio):
        for folder in folders:
            shutil.rmtree(folder)
        shutil.copytree(trio.dir / "old", folders[0])
    eventually(lambda: trio("recover", "--trust-disks", "--yes"))
    settle(trio)

    trio("hold", "add", stamp, stamp, "--why", "fault")
    later = save(trio, "relay", 2)
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, later) == [EXPIRED] * 3)
    assert digests(trio, stamp) == before


def test_a_shorter_retention_is_refused_while_a_group_may_keep_still_less(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--retention", "1h", "--yes")
    with dead(cluster, 3, 4, 5):
        cluster("dataset", "set", "live", "--retention", "30d", expect=5)
        shorter = cluster.run("dataset", "set", "live", "--retention", "7d", "--yes", expect=5)
        assert "nothing was changed: group 1" in shorter.stderr
        assert "30d" in cluster.run("dataset", "list").stdout
        cluster("dataset", "set", "live", "--retention", "1h", "--yes")  # No group has less.
    eventually(lambda: cluster("dataset", "set", "live", "--retention", "30d"))
    cluster("dataset", "set", "live", "--retention", "7d", "--yes")


def test_a_wrong_clock_does_not_spare_a_deletion_its_question(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "1h")
    sleep_until(save(trio, "relay"), 2)
    for error_s in -DAY, DAY:
        asked = trio.run("dataset", "set", "live", "--retention", "1s", expect=8,
                         env=Clock(trio.dir, error_s).env)
        assert "the 1 records" in asked.stderr


@pytest.mark.parametrize("status", ["late", "future"])
def test_the_late_log_is_not_deleted_unasked(trio: Cluster, status: str) -> None:
    assert verdict(trio, record("relay", time=now(-1 if status == "late" else 3600))) == status
    time.sleep(2)
    asked = trio.run("dataset", "set", "live", "--retention", "1s", expect=8)
    assert ("the 1 records" if status == "late" else "any records") in asked.stderr
    if status == "late":
        trio("dataset", "set", "live", "--retention", "1h")


def test_history_that_one_group_kept_is_not_deleted_unasked(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--retention", "10s")
    place(cluster, "first", 0)
    place(cluster, "relay", 1)
    stamp = save(cluster, "relay")
    with dead(cluster, 3, 4, 5):
        sleep_until(stamp, 14)
    cluster("dataset", "set", "live", "--retention", "1h")
    cluster("digest", "now", "--wait", "60s")
    assert picture(cluster, stamp, "--sensors", "relay")

    cluster("dataset", "set", "live", "--retention", "12s", expect=8)


def test_history_from_before_an_outage_is_not_deleted_unasked(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "1h")
    save(trio, "relay")
    tomorrow = Clock(trio.dir, DAY).env
    kill_nodes(trio, *trio.nodes)
    forget_the_time(trio)
    start_nodes(trio, *trio.nodes, env=tomorrow)
    assert verdict(trio, record("relay", 2), "--wait", "60s", env=tomorrow) == "saved"

    asked = trio.run("dataset", "set", "live", "--retention", "1m", expect=8, env=tomorrow)
    assert "the 1 records" in asked.stderr
