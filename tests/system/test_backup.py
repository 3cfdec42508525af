"""Backups under load and faults, and the clusters that are restored from them."""

import json
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, Program, eventually

MakeCluster = Callable[..., Cluster]


def start_load(cluster: Cluster, sensors: int) -> Any:
    scenario = cluster.dir / "load.toml"
    scenario.write_text('readers = []\n[cluster]\ngroups = 2\ngateways = 2\n'
                        f'[[sensors]]\nname = "pmu"\ncount = {sensors}\nrate = 1000.0\n')
    return cluster.spawn("simulate", scenario, "--seconds", 600)


def write(cluster: Cluster, sensor: str, value: int, **more: object) -> Any:
    line = json.dumps({"sensor": sensor, "values": {"v": value}, **more})
    return cluster.json("write", input=line, expect=None)


def import_archive(cluster: Cluster, name: str, *more: object) -> None:
    file = cluster.dir / "relay.csv"
    file.write_text("time,v\n2020-01-01T00:00:00Z,1\n2020-01-01T00:00:01Z,2\n")
    cluster.run("import", file, "--dataset", name, *more)


def back_up(cluster: Cluster, folder: Path) -> Any:
    return cluster.json("backup", "--to", folder, "--json")


def same(old: Cluster, new: Cluster, *read: object) -> str:
    first, second = (each.run(*read, "--wait", "60s").stdout for each in (old, new))
    assert first == second, read
    return str(first)


def records(cluster: Cluster, at: str) -> int:
    return int(cluster.json("digest", at, "--format", "json", "--wait", "60s")["records"])


def test_a_restored_cluster_answers_as_the_old_one_did(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    old = make_cluster(tls=True)
    first = write(old, "bus", 1)["stamp"]
    assert write(old, "bus", 7, time="2021-01-01T00:00:00Z", seq=1)["status"] == "late"
    old.run("sensors", "bus", "--rename", "north/bus")
    old.run("sensors", "north/bus", "--move-to", 1)
    moved = write(old, "north/bus", 2)["stamp"]
    import_archive(old, "dropped")
    old.run("dataset", "drop", "dropped", "--yes")
    import_archive(old, "event")
    start_load(old, sensors=400)
    eventually(lambda: any((old.data_dir(2) / "group-0/history").glob("*")), timeout=120)

    back_up(old, tmp_path / "vault")
    last = write(old, "north/bus", 3)["stamp"]
    old.kill(2)
    at = back_up(old, tmp_path / "vault")["at"]
    assert at >= last

    new = make_cluster(groups=1, spares=1)
    new.run("restore", "--from", tmp_path / "vault")
    for instant in (first, moved, last, at):
        same(old, new, "digest", instant)
        same(old, new, "at", instant, "--format", "csv")
    assert "\nbus" in same(old, new, "at", first, "--format", "csv").replace(f"{first},", "")
    same(old, new, "range", first, at, "--sensors", "north/bus", "--format", "json")
    assert "2021-01-01" in new.run("late", "--sensors", "north/bus", "--format", "csv").stdout
    assert "2021-01-01" in same(old, new, "at", "2021-01-02T00:00:00Z", "--with-late",
                                "--revision", moved, "--format", "csv")
    same(old, new, "range", "@0", "2021-01-01T00:00:00Z", "--dataset", "event", "--format", "csv")
    assert new.run("audit").stdout.count("north/bus") == old.run("audit").stdout.count("north/bus")

    # Nothing is left of what only some groups had, and the cluster goes on, also after a restart.
    assert records(new, "now") == records(old, at)
    assert "pmu-00399" in new.run("gaps", at, "now").stdout
    assert write(new, "north/bus", 4)["status"] == "saved"
    new.down()
    new.up()
    assert records(new, "now") == records(old, at) + 1
    new.run("verify", "now", "--wait", "60s")


def test_a_second_backup_copies_only_what_is_new(cluster: Cluster, tmp_path: Path) -> None:
    import_archive(cluster, "event")
    load = start_load(cluster, sensors=400)
    eventually(lambda: len(list((cluster.data_dir(2) / "group-0/history").glob("*"))) > 1, 120)
    load.send_signal(signal.SIGINT)
    load.communicate()
    first = back_up(cluster, tmp_path / "vault")
    write(cluster, "bus", 1)
    second = back_up(cluster, tmp_path / "vault")
    assert first["new_bytes"] > 20e6 and second["new_bytes"] < first["new_bytes"] / 4
    on_disk = sum(file.stat().st_size for file in (tmp_path / "vault").glob("*/*"))
    assert on_disk == second["bytes"]


def test_retention_neither_breaks_a_backup_nor_empties_a_restore(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    old = make_cluster()
    old.run("dataset", "set", "live", "--retention", "1s")
    start_load(old, sensors=100)
    began = eventually(lambda: old.run("sensors", "pmu-00099", expect=None).stdout.count("pmu")
                       and old.json("status", "--json")["frontier"])
    eventually(lambda: old.run("at", began, expect=None).returncode == 4)
    report = [back_up(old, tmp_path / "vault") for _ in range(3)][-1]
    new = make_cluster()
    time.sleep(1.5)
    assert "hold drop 1" in new.run("restore", "--from", tmp_path / "vault").stdout
    assert records(new, report["at"]) > 0
    new.run("hold", "drop", 1)
    eventually(lambda: new.run("at", report["at"], expect=None).returncode == 4)


def test_an_interrupted_backup_is_never_taken_for_a_whole_one(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    old, vault = make_cluster(), tmp_path / "vault"

    def interrupt_a_backup() -> None:
        before = set(vault.glob("group-0/*"))
        with old.paused(3), old.paused(4), old.paused(5):
            backup = old.spawn("backup", "--to", vault)
            eventually(lambda: set(vault.glob("group-0/*")) - before)
            old.run("backup", "--to", vault, expect=8)
            backup.kill()
            backup.wait()

    write(old, "bus", 1)
    interrupt_a_backup()
    new = make_cluster()
    assert "interrupted" in new.run("restore", "--from", vault, expect=1).stderr
    old.run("sensors", "bus", "--move-to", 0)
    write(old, "bus", 2)
    at = back_up(old, vault)["at"]
    write(old, "bus", 3)
    interrupt_a_backup()
    assert new.json("restore", "--from", vault, "--json")["at"] == at
    assert records(new, "now") == 2


@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_bytes(b"\0" * 100)])
def test_a_damaged_backup_is_named_and_fills_no_cluster(
        make_cluster: MakeCluster, freezeframe: Program, tmp_path: Path, harm: Any) -> None:
    old, new, vault = make_cluster(groups=1), make_cluster(groups=1), tmp_path / "vault"
    write(old, "bus", 1)
    back_up(old, vault)
    freezeframe.run("backup", "--check", vault)
    for file in sorted(vault.glob("group-0/*")):
        sound = file.read_bytes()
        harm(file)
        assert file.name in freezeframe.run("backup", "--check", vault, expect=7).stderr
        assert file.name in new.run("restore", "--from", vault, expect=7).stderr
        for command in ("at now", "write", "dataset create other", "status"):
            refused = new.run(*command.split(), expect=None)
            assert "a restore is under way" in refused.stderr + refused.stdout, command
        file.write_bytes(sound)
    new.run("restore", "--from", vault)
    assert records(new, "now") == 1


def test_neither_overwrites_what_is_not_its_own(make_cluster: MakeCluster, tmp_path: Path) -> None:
    old, other = make_cluster(groups=1), make_cluster(groups=1)
    write(old, "bus", 1)
    write(other, "bus", 2)
    back_up(old, tmp_path / "vault")
    assert "another folder" in other.run("backup", "--to", tmp_path / "vault", expect=8).stderr
    assert "neither empty" in other.run("backup", "--to", tmp_path, expect=8).stderr
    assert "new cluster" in other.run("restore", "--from", tmp_path / "vault", expect=8).stderr
    assert records(other, "now") == 1


def test_an_open_archive_is_restored_open(make_cluster: MakeCluster, tmp_path: Path) -> None:
    old, new = make_cluster(groups=1), make_cluster(groups=1)
    import_archive(old, "event", "--keep-open")
    back_up(old, tmp_path / "vault")
    new.run("restore", "--from", tmp_path / "vault")
    for each in (old, new):
        each.run("dataset", "finish", "event")
    assert same(old, new, "range", "@0", "now", "--dataset", "event", "--format", "csv").count(
        "2020") >= 2
