"""A backup has the records that were saved before it, also where they are not stable."""

import signal
import subprocess
import time
from pathlib import Path

import numpy
from clocks import own_clock
from harness import Cluster, eventually, pause_process
from nodes import dead, settle
from python_package import freezeframe as ff
from usage import MakeCluster, Script, loaded, now, picture, place, records_stored, rows, save


def values_restored(make_cluster: MakeCluster, vault: Path, sensor: str) -> list[int]:
    restored = make_cluster(groups=1)
    restored("restore", "--from", vault)
    return [row["values"]["v"] for row in rows(restored, "range", "@0", now(), "--sensors", sensor)]


def test_a_frontier_that_a_slow_clock_has_stalled_keeps_no_record_out(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    trio("replace", "--after", "never")
    clock = own_clock(trio, 0)
    clock.set(-3600)
    trio.kill(2)
    trio("dataset", "set", "live", "--lateness", "2s")
    script = Script(trio)
    script.save("relay", 7)
    script.process.send_signal(signal.SIGKILL)
    for _ in "first", "again":
        assert "'live' was stalled" in trio("backup", "--to", tmp_path / "vault").stderr

    assert values_restored(make_cluster, tmp_path / "vault", "relay") == [7]


def test_a_slow_machine_with_one_of_two_nodes_backs_up_the_present(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    """The slow node goes by the time that the group has kept, while a writer bears that out."""
    trio("replace", "--after", "never")
    clock = own_clock(trio, 0)
    trio("dataset", "set", "live", "--lateness", "3s")
    load = loaded(trio, sensors=5, rate=50)
    clock.set(-3600)
    trio.kill(2)
    eventually(lambda: "behind the time" in trio("status", expect=None).stdout)
    script = Script(trio)
    stamp = script.save("relay", 6)
    assert trio.json("backup", "--to", tmp_path / "vault", "--json", env=clock.env)["at"] >= stamp

    script.save("relay", 7)
    for writer in load, script.process:
        writer.kill()
    eventually(lambda: "behind a peer" in trio("status", expect=None).stdout)
    assert "'live' was stalled" in trio("backup", "--to", tmp_path / "vault", env=clock.env).stderr
    assert values_restored(make_cluster, tmp_path / "vault", "relay") == [6, 7]


def test_a_group_that_has_gone_far_past_a_stalled_one_is_backed_up(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(groups=2)
    cluster("replace", "--after", "never")
    place(cluster, "bulk", 0, ",".join(channels := [f"c{i}" for i in range(100)]))
    place(cluster, "relay", 1)
    stamp = save(cluster, "relay", 7)
    before = picture(cluster, stamp)
    own_clock(cluster, 3).set(-3600)
    cluster.kill(4)
    eventually(lambda: cluster("at", "now", "--wait", "1s", expect=None).returncode == 3)
    dice = numpy.random.default_rng(1)
    with ff.connect(cluster.file).writer() as writer:
        for _ in range(60):
            writer.append_many("bulk", {name: dice.random(1000) for name in channels})
            writer.flush()
    assert "'live' was stalled" in cluster("backup", "--to", tmp_path / "vault").stderr

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    assert picture(restored, stamp) == before
    assert records_stored(restored) == 60_001
    save(restored, "relay", 8)


def test_a_dataset_is_backed_up_long_after_a_group_has_lost_its_majority(
        cluster: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster("replace", "--after", "never")
    place(cluster, "bulk", 0, ",".join(channels := [f"c{i}" for i in range(100)]))
    place(cluster, "relay", 1)
    before = picture(cluster, stamp := save(cluster, "relay", 7))
    cluster("verify", stamp, "--wait", "60s")
    with dead(cluster, 4, 5):
        with ff.connect(cluster.file).writer() as writer:
            for _ in range(60):
                writer.append_many("bulk", {name: numpy.random.random(1000) for name in channels})
                writer.flush()
        assert "'live' was stalled" in cluster("backup", "--to", tmp_path / "vault").stderr

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    assert picture(restored, stamp) == picture(restored, now()) == before
    save(restored, "relay", 8)
    settle(cluster)
    cluster("backup", "--to", tmp_path / "vault")
    restored("restore", "--from", tmp_path / "vault", "--dataset", "live", "--as", "whole")
    assert len(picture(restored, now(), "--dataset", "whole")) == 2


def test_a_copy_by_hard_links_has_a_lock_of_its_own(trio: Cluster, tmp_path: Path) -> None:
    vault, kept = tmp_path / "vault", tmp_path / "kept"
    save(trio, "relay")
    trio("backup", "--to", vault)
    subprocess.check_call(["cp", "-al", vault, kept])

    trio("dataset", "set", "live", "--lateness", "10s")
    backup = trio.spawn("backup", "--to", vault)

    def is_stopped_with_the_lock() -> bool:
        backup.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        pause_process(backup.pid)
        return "is in use" in trio("backup", "--check", vault, expect=None).stderr

    try:
        eventually(is_stopped_with_the_lock)
        trio("backup", "--check", kept)
    finally:
        backup.kill()
