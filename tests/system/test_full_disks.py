"""There is a way out when the disks of only some of a group's replicas are full."""

import json
import time

import pytest
from disks import MB, fill, make_room
from harness import Cluster, eventually
from nodes import held_by, state_of, status
from usage import EXPIRED, MakeCluster, digest, loaded, now, record, save, write


def wait_until_stalled(cluster: Cluster) -> None:
    eventually(lambda: held_by(cluster) == "disk" and status(cluster)["lag_ms"] > 3000, 180)


def is_read(cluster: Cluster, instant: str, *args: object) -> bool:
    return not digest(cluster, instant, *args, wait="2s").startswith("exit")


@pytest.mark.parametrize("disks, last_byte", [
    ({0: 130, 1: 140}, False), ({0: 300, 1: 300, 2: 300}, True),
], ids=["two-by-its-own-records", "all-to-the-last-byte"])
def test_a_retention_reaches_a_group_that_full_disks_have_stalled(
        make_cramped: MakeCluster, disks: dict[int, int], last_byte: bool) -> None:
    cluster = make_cramped(disks)
    loaded(cluster, sensors=400, rate=1000)
    past = now()
    time.sleep(2)
    for node in disks if last_byte else ():
        fill(cluster.data_dir(node), leaving=0)
        time.sleep(1.5)
    wait_until_stalled(cluster)

    cluster("dataset", "set", "live", "--retention", "2s", "--yes")
    eventually(lambda: digest(cluster, past, wait="2s") == EXPIRED, 30)


@pytest.mark.parametrize("own_records", [True, False], ids=["own-records", "another-program"])
def test_a_hold_and_a_retention_free_two_full_disks(
        make_cramped: MakeCluster, own_records: bool) -> None:
    small = 200 if own_records else 600
    cluster = make_cramped({0: 600, 1: small, 2: small})
    loaded(cluster, sensors=400, rate=1000)
    first = save(cluster, "relay")
    if not own_records:
        time.sleep(15)
        for node in 1, 2:
            fill(cluster.data_dir(node), leaving=20 * MB)
    wait_until_stalled(cluster)
    time.sleep(12)  # The full ones go on fetching from the other.

    cluster("hold", "add", first, first, "--why", "line 7 fault")
    cluster("dataset", "set", "live", "--retention", "2s", "--yes")
    eventually(lambda: cluster("at", "now", "--sensors", "relay", expect=None).returncode == 0)


def test_one_full_replica_is_freed_by_a_retention(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({0: 900})
    loaded(cluster, sensors=300, rate=1000)
    time.sleep(119)
    fill(cluster.data_dir(0), leaving=30 * MB)
    time.sleep(25)

    # Only with over a minute do the peers keep blocks, which do not fit beside its expired ones.
    cluster("dataset", "set", "live", "--retention", "61s", "--yes")
    eventually(lambda: state_of(cluster, 0) == "member"
               and is_read(cluster, now(-1), "--replica", 0), 90)


def test_a_group_with_a_dead_node_outlasts_a_passing_disk_error(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({1: 300}, spares=1)
    loaded(cluster, sensors=400, rate=1000)
    time.sleep(1)
    cluster.kill(2)
    time.sleep(1)

    began = time.monotonic()

    def a_write_has_failed() -> bool:
        fill(cluster.data_dir(1), leaving=0)
        # Records may be refused before any write fails, but a new writer needs a vote on disk.
        write(cluster, record("relay"), args=("--wait", "200ms"))
        return time.monotonic() > began + 3 and "No space" in cluster.log(1)

    eventually(a_write_has_failed)
    make_room(cluster.data_dir(1))
    instant = now(2)
    eventually(lambda: is_read(cluster, instant), 30)


def test_a_write_that_waits_in_vain_for_full_disks_exits_5(make_cramped: MakeCluster) -> None:
    cluster = make_cramped(dict.fromkeys(range(3), 200))
    save(cluster, "relay")
    for node in cluster.nodes:
        fill(cluster.data_dir(node), leaving=40 * MB)
    eventually(lambda: held_by(cluster) == "disk")
    done = cluster("write", "--wait", "5s", input=json.dumps(record("relay")), expect=5)
    assert "Line 1 and those after it have no answer" in done.stderr
