"""A backup keeps what was dropped or has expired, until the operator prunes it."""

import shutil
from pathlib import Path
from typing import Any

import pytest
from clocks import DAY, Clock
from harness import Cluster, Program, eventually
from usage import (EXPIRED, HOLD_LEAD, HOLD_TRAIL, MakeCluster, archived, digests, import_text,
                   load, now, record, rows, save, save_apart, shifted, write)


@pytest.fixture
def vault(tmp_path: Path) -> Path:
    return tmp_path / "vault"


def back_up(cluster: Cluster, vault: Path) -> Any:
    return cluster.json("backup", "--to", vault, "--json")


def counts(report: Any) -> dict[str, int]:
    return {each["name"]: each["records"] for each in report["datasets"]}


def copies(listed: list[Any]) -> list[tuple[int, str, str, int]]:
    return [(each["copy"], each["name"], each["why"], each["records"]) for each in listed]


def bytes_in(vault: Path) -> int:
    return sum(file.stat().st_size for file in vault.glob("*/*"))


def values(found: list[Any]) -> list[int]:
    return [row["values"]["v"] for row in found]


def make_archive(cluster: Cluster, name: str, *numbers: int) -> None:
    lines = "".join(f"2020-01-01T00:00:0{row}Z,{number}\n" for row, number in enumerate(numbers))
    import_text(cluster, "relay.csv", "time,v\n" + lines, "--dataset", name)


def await_expiry(cluster: Cluster, instant: str) -> None:
    eventually(lambda: digests(cluster, instant) == [EXPIRED] * 3)


def names(cluster: Cluster) -> list[str]:
    return [each["name"] for each in cluster.json("dataset", "list", "--json")["datasets"]]


def test_a_dropped_dataset_is_restored_by_its_name(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    save(trio, "bus")
    trio("dataset", "create", "west", "--groups", 2)
    write(trio, record("a", 1), record("b", 2), args=("--dataset", "west"))
    assert back_up(trio, vault)["kept"] == []
    trio("dataset", "drop", "west", "--yes")
    assert copies(back_up(trio, vault)["kept"]) == [(1, "west", "dropped", 2)]
    report = back_up(trio, vault)
    assert report["kept"] == [] and copies(report["earlier"]) == [(1, "west", "dropped", 2)]
    assert report["bytes"] == bytes_in(vault)

    new = make_cluster(groups=1)
    assert "no dataset 'east'" in new("restore", "--from", vault, "--dataset", "east",
                                      expect=1).stderr
    report = new.json("restore", "--from", vault, "--dataset", "west", "--json")
    assert counts(report) == {"west": 2}
    assert names(new) == ["live", "west"]
    assert sorted(values(rows(new, "range", "@0", "now", "--dataset", "west"))) == [1, 2]
    assert write(new, record("a", 3), args=("--dataset", "west"))[0]["status"] == "saved"


def test_each_dataset_that_has_had_a_name_can_be_restored(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    for number in 1, 2, 3:
        if number > 1:
            trio("dataset", "drop", "event", "--yes")
        make_archive(trio, "event", *[number] * number)
        save(trio, "bus", number)
        report = back_up(trio, vault)
    assert copies(report["earlier"]) == [(1, "event", "dropped", 1), (2, "event", "dropped", 2)]
    trio("restore", "--from", vault, "--copy", 1, "--copy", 2, expect=2)
    for number, choice in (1, ("--copy", 1)), (2, ("--copy", 2)), (3, ()):
        new = make_cluster(groups=1)
        assert counts(new.json("restore", "--from", vault, *choice, "--json")) == {
            "event": number, "live": 3}
        assert values(archived(new, "event")) == [number] * number
        assert values(rows(new, "range", "@0", "now")) == [1, 2, 3]
        new.down()


def test_history_outlives_a_shortened_retention_and_only_what_is_there_is_counted(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    load(trio, 400, 1000, seconds=3).wait()
    held = [save_apart(trio, "bus", number) for number in range(5)]
    eventually(lambda: list((trio.data_dir(0) / "group-0/history").glob("*")))
    first = back_up(trio, vault)
    digest = trio("digest", first["at"]).stdout
    trio("hold", "add", shifted(held[1], HOLD_LEAD + 1), held[3], "--why", "a fault")
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    await_expiry(trio, first["at"])
    second = back_up(trio, vault)
    assert counts(second) == {"live": 2}
    assert copies(second["kept"]) == [(1, "live", "expired", counts(first)["live"])]
    assert second["bytes"] == bytes_in(vault) == trio.json("backup", "--check", vault,
                                                           "--json")["bytes"]

    latest, earlier = make_cluster(groups=1), make_cluster(groups=1)
    assert counts(latest.json("restore", "--from", vault, "--json")) == {"live": 2}
    assert counts(earlier.json("restore", "--from", vault, "--copy", 1, "--json")) == counts(first)
    assert earlier("digest", first["at"]).stdout == digest
    assert values(rows(earlier, "range", "@0", first["at"], "--sensors", "bus")) == [0, 1, 2, 3, 4]
    earlier("verify", first["at"], "--wait", "60s")

    assert trio.json("backup", "--prune", vault, "--copy", 1, "--yes",
                     "--json")["bytes"] == bytes_in(vault) < first["bytes"] / 10
    trio("backup", "--check", vault)


def test_a_held_span_outlives_its_dropped_hold(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    start = now()
    end = save(trio, "bus", 7)
    trio("hold", "add", start, end, "--why", "a fault")
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    await_expiry(trio, shifted(end, HOLD_TRAIL + 1000))
    back_up(trio, vault)
    trio("hold", "drop", 1)
    back_up(trio, vault)  # The span may be there still, with no hold in the catalogue.
    await_expiry(trio, end)
    report = back_up(trio, vault)
    assert counts(report) == {"live": 0}
    last = [each["copy"] for each in report["earlier"] if each["records"] == 1][-1]

    new = make_cluster(groups=1)
    new("restore", "--from", vault, "--copy", last)
    await_expiry(new, now())
    assert values(rows(new, "range", start, end)) == [7]


@pytest.fixture
def dropped(trio: Cluster, vault: Path) -> Path:
    """A backup with earlier copies of `a` and `b`."""
    save(trio, "bus")
    for name in "ab":
        make_archive(trio, name, 1, 2)
    back_up(trio, vault)
    for name in "ab":
        trio("dataset", "drop", name, "--yes")
    back_up(trio, vault)
    return vault


def kept(program: Program, vault: Path) -> list[str]:
    return [each["name"] for each in program.json("backup", "--check", vault, "--json")["earlier"]]


def test_a_prune_deletes_only_what_it_is_asked_to(freezeframe: Program, dropped: Path) -> None:
    prune = "backup", "--prune", dropped
    freezeframe(*prune, "--yes", expect=2)
    freezeframe(*prune, "--older-than=-1s", "--yes", expect=2)
    freezeframe(*prune, "--dataset", "c", "--yes", expect=1)
    freezeframe(*prune, "--copy", 3, "--yes", expect=1)
    assert "--yes" in freezeframe(*prune, "--dataset", "a", expect=8).stderr
    freezeframe(*prune, "--older-than", "1h", "--yes")
    freezeframe(*prune, "--dataset", "a", "--older-than", "1h", "--yes")
    freezeframe(*prune, "--dataset", "live", "--yes")
    freezeframe("backup", "--prune", dropped / "nothing", "--copy", 1, "--yes", expect=1)
    assert not (dropped / "nothing").exists()
    assert freezeframe("backup", "--list", dropped).stdout.count("dropped") == 2

    freezeframe(*prune, "--dataset", "a", "--yes")
    assert kept(freezeframe, dropped) == ["b"]
    report = freezeframe.json(*prune, "--older-than", "1ms", "--yes", "--json")
    assert kept(freezeframe, dropped) == [] and counts(report) == {"live": 1}
    assert report["bytes"] == bytes_in(dropped)


def test_a_slow_clock_does_not_make_a_new_copy_old(
        trio: Cluster, vault: Path, tmp_path: Path) -> None:
    make_archive(trio, "event", 1)
    back_up(trio, vault)
    trio("dataset", "drop", "event", "--yes")
    trio("backup", "--to", vault, env=Clock(tmp_path, -365 * DAY).env)
    trio("backup", "--prune", vault, "--older-than", "90d", "--yes")
    assert kept(trio, vault) == ["event"]


def test_the_next_run_finishes_a_prune_that_was_killed(
        trio: Cluster, dropped: Path, tmp_path: Path) -> None:
    """A kill between its two steps leaves the new manifest among the old files."""
    killed = shutil.copytree(dropped, tmp_path / "killed")
    trio("backup", "--prune", dropped, "--dataset", "a", "--yes")
    shutil.copy(dropped / "manifest", killed)
    assert kept(trio, killed) == ["b"]
    assert back_up(trio, killed)["bytes"] == bytes_in(killed)
    assert kept(trio, killed) == ["b"]


def test_a_damaged_earlier_copy_is_named_and_harms_nothing_else(
        trio: Cluster, make_cluster: MakeCluster, dropped: Path) -> None:
    files = sorted(dropped.glob("group-1/*"))
    for file in files:
        sound = file.read_bytes()
        file.write_bytes(bytes(len(sound)))
        error = trio("backup", "--check", dropped, expect=7).stderr
        assert "copy 1" in error and file.name in error
        back_up(trio, dropped)
        assert sorted(dropped.glob("group-1/*")) == files
        file.write_bytes(sound)
    files[0].unlink()
    new = make_cluster(groups=1)
    new("restore", "--from", dropped, "--copy", 2)
    assert values(archived(new, "b")) == [1, 2]
    trio("backup", "--prune", dropped, "--copy", 1, "--yes")
    assert kept(trio, dropped) == ["b"]


@pytest.mark.parametrize("name", ["manifest", "manifest.twin"])
def test_earlier_copies_outlive_a_damaged_manifest(
        trio: Cluster, make_cluster: MakeCluster, dropped: Path, name: str) -> None:
    (dropped / name).write_bytes(bytes(100))
    assert name in trio("backup", "--check", dropped, expect=7).stderr
    (dropped / name).unlink()
    back_up(trio, dropped)
    assert (dropped / name).exists() and kept(trio, dropped) == ["a", "b"]
    new = make_cluster(groups=1)
    new("restore", "--from", dropped, "--dataset", "a")
    assert values(archived(new, "a")) == [1, 2]


def test_minutes_are_never_taken_where_months_may_be_meant(trio: Cluster, dropped: Path) -> None:
    for command in (("dataset", "set", "live", "--retention"),
                    ("dataset", "create", "west", "--retention"),
                    ("backup", "--prune", dropped, "--yes", "--older-than")):
        assert "write 6m0s for that, or 186d" in trio(*command, "6m", expect=8).stderr
        for duration in ("6m0s",) if "create" in command else ("6m0s", "1h6m"):
            trio(*command, duration)
    trio("dataset", "set", "live", "--retention", "6m", "--yes")
    assert kept(trio, dropped) == ["a", "b"]


def test_a_bundle_is_verified_against_a_restored_cluster_and_not_against_another(
        trio: Cluster, make_cluster: MakeCluster, vault: Path, tmp_path: Path) -> None:
    other, restored = make_cluster(groups=1), make_cluster(groups=1)
    make_archive(trio, "event", 1, 2)
    make_archive(other, "event", 1, 3)
    trio("export", "@0", "now", "--dataset", "event", "--bundle", bundle := tmp_path / "bundle")
    back_up(trio, vault)
    restored("restore", "--from", vault)
    verify = "verify", "--bundle", bundle, "--json", "--cluster"
    assert restored.json(*verify, restored.file)["store_checked"]
    assert "does not confirm it" in other(*verify, other.file, expect=1).stderr
