"""A backup cuts the groups of a dataset together."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
from clocks import own_clock
from harness import Cluster, eventually
from nodes import paused
from python_package import freezeframe as ff
from usage import MakeCluster, Script, archived, now, picture, place, record, save, write

CHANNELS = [f"c{i}" for i in range(100)]


def write_bulk(cluster: Cluster) -> None:
    dice = numpy.random.default_rng(1)
    with ff.connect(cluster.file).writer() as writer:
        for _ in range(100):
            writer.append_many("bulk", {name: dice.random(1000) for name in CHANNELS})
            writer.flush()


def write_chain(cluster: Cluster, written: list[int], seconds: float) -> None:
    with ff.connect(cluster.file).writer(dataset="event") as writer:
        causes: list[ff.Receipt] = []
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            link = len(written)
            causes = [writer.append("ab"[link % 2], {"v": link}, causes=causes,
                                    time=1_600_000_000 * 10**9 + link * 1000)]
            assert causes[0].status == "saved"
            written.append(link)


def test_an_open_archives_backup_has_the_cause_of_each_effect(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(groups=2)
    cluster("dataset", "create", "event", "--archive", "--groups", 2)
    for name in "ab":
        cluster("sensors", name, "--add", "v", "--rate", 50_000, "--dataset", "event")
    listed = cluster.json("sensors", "--dataset", "event", "--json")["sensors"]
    assert listed[0]["group"] != listed[1]["group"]
    cluster.kill(4)  # Its group is copied later than the other.

    written: list[int] = []
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write_chain, cluster, written, 8)
        eventually(lambda: written)
        cluster("backup", "--to", tmp_path / "vault")
        writing.result()

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")
    restored("dataset", "finish", "event")
    links = sorted(row["values"]["v"] for row in archived(restored, "event"))
    assert links and links == list(range(len(links)))


def test_a_backup_far_past_a_group_with_no_majority_ends_at_its_frontier(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(groups=2)
    place(cluster, "bulk", 0, ",".join(CHANNELS))
    vault = tmp_path / "vault"
    last = cluster.json("backup", "--to", vault, "--json")
    with paused(cluster, 3, 4):
        write_bulk(cluster)
        [cut] = cluster.json("backup", "--to", vault, "--json", timeout=300)["datasets"]
    assert cut["at"] >= last["datasets"][0]["at"] and cut["records"] == 0
    assert cluster.json("backup", "--check", vault, "--json")["datasets"] == [cut]
    assert cluster.json("backup", "--to", vault, "--json")["datasets"][0]["records"] == 100_000


def test_a_backup_that_would_hide_saved_records_is_refused_and_the_last_stands(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(groups=2)
    cluster("replace", "--after", "never")
    place(cluster, "bulk", 0, ",".join(CHANNELS))
    # So the relay is never in group 1, where its writer's clock would end the stall (C5).
    place(cluster, "silent", 1)
    place(cluster, "relay", 0)
    cluster("at", "now", "--wait", "60s")
    own_clock(cluster, 3).set(-3600)
    eventually(lambda: any("clock" in each and "node 3" in each for each in
                           cluster.json("status", "--json", expect=None)["warnings"]))
    cluster.kill(4)
    eventually(lambda: cluster("at", "now", "--wait", "1s", expect=None).returncode == 3)
    save(cluster, "relay")  # Past the frontier of group 1, which still has a majority.
    last = cluster.json("backup", "--to", vault := tmp_path / "vault", "--json")
    cluster.kill(3)
    write_bulk(cluster)
    refusal = cluster("backup", "--to", vault, timeout=300, expect=3).stderr
    assert "group 1" in refusal and "last backup stands" in refusal
    assert cluster.json("backup", "--check", vault, "--json")["datasets"] == last["datasets"]


def west_of_the_directory(cluster: Cluster) -> tuple[str, str]:
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west")  # On nodes 3 to 5, away from the directory.
    cluster("dataset", "drop", "first", "--yes")
    cluster("dataset", "drop", "live", "--yes")
    west = "--dataset", "west"
    write(cluster, record("s0"), args=west)
    return west


def test_a_rename_that_the_directory_stalls_in_has_one_instant(
        cluster: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    """The group has heard of it, and the directory has yet to log when. It is a narrow window."""
    west = west_of_the_directory(cluster)
    restored, dice = make_cluster(groups=1), random.Random(1)
    for turn in range(30):
        rename = cluster.spawn("sensors", "s*", "--rename", f"s{turn + 1}", *west)
        time.sleep(dice.uniform(0.01, 0.05))
        with paused(cluster, 1, 2):
            time.sleep(0.1)
            backup = cluster.spawn("backup", "--to", tmp_path / "vault", "--json")
            time.sleep(0.3)
        report = backup.communicate()[0]
        assert (rename.wait(), backup.returncode) == (0, 0)
        [cut] = json.loads(report)["datasets"]
        restored("restore", "--from", tmp_path / "vault")
        assert picture(restored, cut["at"], *west) == picture(cluster, cut["at"], *west)
        restored("dataset", "drop", "west", "--yes")


def test_a_rename_that_no_group_had_heard_of_does_not_stop_reads_after_a_restore(
        cluster: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    west = west_of_the_directory(cluster)
    with ff.connect(cluster.file).writer(dataset="west") as writer:
        assert writer.append("s0", {"v": 2}).status == "saved"
        picture(cluster, "now", *west)
        with paused(cluster, 3, 4):
            rename = cluster.spawn("sensors", "s0", "--rename", "s1", *west)
            eventually(lambda: "s1" in cluster("sensors", *west).stdout)
            [cut] = cluster.json("backup", "--to", tmp_path / "vault", "--json")["datasets"]
    rename.wait()
    before = eventually(lambda: picture(cluster, cut["at"], *west))
    restored = make_cluster(groups=1)
    for _ in range(5):
        restored("restore", "--from", tmp_path / "vault")
        assert picture(restored, cut["at"], *west) == before
        restored("dataset", "drop", "west", "--yes")


def test_a_writer_that_dies_just_after_the_cut_leaves_no_gap_before_it(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    trio("dataset", "set", "live", "--lateness", "3s")
    script = Script(trio)
    first = script.save("relay", time=now())
    backup = trio.spawn("backup", "--to", vault := tmp_path / "vault", "--json")
    for _ in range(6):  # Its seal trails these by the lateness, and so stays before the cut.
        time.sleep(0.25)
        script.write(record("relay", time=now()))
    script.process.kill()
    cut = json.loads(backup.communicate()[0])["datasets"][0]["at"]
    new = make_cluster(groups=1)
    new("restore", "--from", vault)

    gaps = "gaps", first, cut, "--wait", "60s", "--format", "csv"
    assert new(*gaps).stdout == trio(*gaps).stdout
