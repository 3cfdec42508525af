"""A backup has all that its groups have confirmed, whichever replica and old files it goes by."""

import signal
import subprocess
import time
from pathlib import Path

import numpy
import pytest
from clocks import own_clock
from harness import PATIENCE_S, Cluster, eventually
from namespaces import dropping
from nodes import settle, start_nodes
from python_package import freezeframe
from usage import (MakeCluster, archived, import_text, loaded, now, picture, record, save,
                   sleep_until, within, write)


def test_an_open_archive_is_not_copied_from_a_replica_that_missed_an_import(
        isolated: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    def add(name: str) -> None:
        import_text(isolated, f"{name}.csv", "time,v\n2020-01-01T00:00:00Z,1\n", "--dataset",
                    "event", "--keep-open")

    of_node_2, of_backup = 4242, 4243  # Group ids, which mark their packets.
    isolated.kill(2)
    isolated.spawn("node", "--id", 2, "--dir", isolated.data_dir(2), group=of_node_2,
                   stderr=subprocess.DEVNULL)
    settle(isolated)
    add("north")
    [group] = isolated.json("status", "--dataset", "event", "--all", "--json")["groups"]
    assert 2 in group["members"] + group["learners"]
    ports = [isolated.address(node)[1] for node in isolated.nodes]
    with dropping(f"meta skgid {of_node_2} tcp dport {ports[0]}-{ports[-1]}",
                  f"meta skgid != {of_backup} tcp dport {ports[2]}"):
        add("south")
        backup = isolated.spawn("backup", "--to", tmp_path / "vault", group=of_backup)
        assert backup.wait(PATIENCE_S) == 0

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    restored("dataset", "finish", "event")
    assert [row["sensor"] for row in archived(restored, "event")] == ["north", "south"]


def test_files_that_were_cut_short_are_copied_again(trio: Cluster, tmp_path: Path) -> None:
    import_text(trio, "relay.csv", "time,v\n2020-01-01T00:00:00Z,1\n", "--dataset", "event")
    vault = tmp_path / "vault"
    trio("backup", "--to", vault)

    for name in [file.relative_to(vault) for file in vault.glob("group-*/*")]:
        if (vault / name).exists():
            (vault / name).write_bytes((vault / name).read_bytes()[:-1])
            trio("backup", "--to", vault)
            trio("backup", "--check", vault)


@pytest.mark.parametrize("session", [1, 2])
def test_a_record_past_the_instant_can_be_written_again_once_restored(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path, session: int) -> None:
    trio("dataset", "set", "live", "--max-skew", "1m", "--retention", "8s", "--yes")
    save(trio, "relay", 1, seq=1)
    ahead = [record("relay", seq, session=session, seq=seq, time=now(20 + seq)) for seq in (2, 3)]
    assert [answer["status"] for answer in write(trio, *ahead)] == ["saved"] * 2
    time.sleep(3)  # The base is saved meanwhile, with each sensor's latest key.
    trio("backup", "--to", tmp_path / "vault")

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    assert [answer["status"] for answer in write(restored, *ahead)] == ["saved"] * 2
    for one in ahead:
        sleep_until(str(one["time"]))
        assert [row["values"] for row in picture(restored, str(one["time"]))] == [one["values"]]


def test_a_restore_holds_history_that_an_outage_left_past_the_retention(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    trio("dataset", "set", "live", "--retention", "15s", "--yes")
    stamp = save(trio, "relay")
    trio.down()
    sleep_until(stamp, plus_s=17)
    trio.up()
    trio("backup", "--to", tmp_path / "vault")

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    after = save(restored, "relay")
    eventually(lambda: restored("at", after, expect=None).returncode == 4)
    assert len(picture(restored, stamp)) == 1


def test_a_backup_is_whole_if_its_second_source_keeps_more_than_its_first(
        trio: Cluster, tmp_path: Path) -> None:
    trio("dataset", "set", "live", "--retention", "61s", "--lateness", "3s", "--yes")
    trio("replace", "--after", "never")
    dice, began = numpy.random.default_rng(1), time.monotonic()
    with freezeframe.connect(trio.file).writer() as writer:  # Sixteen blocks make an index.
        for turn in range(290):
            writer.append_many(["bulk"] * 1000,
                               {f"c{i}": dice.integers(0, 4, 1000) * 1.0 for i in range(100)})
            writer.flush()
            time.sleep(max(0, began + turn * 0.08 - time.monotonic()))
    time.sleep(5)
    trio.kill(0, signal.SIGTERM)  # Its history outlives the others' by the time that it is down.
    time.sleep(15)
    start_nodes(trio, 0)
    settle(trio)

    def files(node: int) -> int:
        return len(list((trio.data_dir(node) / "group-0/history").iterdir()))

    within(60, lambda: files(2) < files(0) - 2)
    backup = trio.spawn("backup", "--to", tmp_path / "vault")
    time.sleep(1.5)
    trio.kill(2)
    assert backup.wait(PATIENCE_S) == 0
    trio("backup", "--check", tmp_path / "vault")


def test_a_slow_machine_that_runs_a_node_too_backs_up_the_present(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    clock = own_clock(trio, 0)
    loaded(trio, sensors=5, rate=50)  # Its stream of late records is open, and idle.
    clock.set(-3600)
    time.sleep(6)
    stamp = save(trio, "relay")
    trio("backup", "--to", tmp_path / "vault", env=clock.env)

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    assert picture(restored, stamp) == picture(trio, stamp) != []


@pytest.mark.parametrize("first_to_expire", [0, 2])
def test_a_backup_has_the_history_that_a_longer_retention_has_saved(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path, first_to_expire: int) -> None:
    trio("dataset", "set", "live", "--retention", "30s", "--yes")
    trio("replace", "--after", "never")
    stamp = save(trio, "relay", 1)
    save(trio, "relay", 2)
    for node in set(trio.nodes) - {first_to_expire}:  # Their history outlives the third's.
        trio.kill(node, signal.SIGTERM)
        time.sleep(10)
        start_nodes(trio, node)
        settle(trio)
    eventually(lambda: any(trio("at", stamp, "--replica", replica, expect=None).returncode == 4
                           for replica in range(3)))
    trio("dataset", "set", "live", "--retention", "forever")
    kept = picture(trio, stamp)
    trio("backup", "--to", tmp_path / "vault")

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    assert picture(restored, stamp) == kept
