"""Data that an earlier version wrote must give the same bytes for ever.

Each storage-N in old_data/ is a stopped cluster, with made-up values. It has a live dataset (blocks
and a log, every channel type, rejected records and a hold), a finished archive and an open one. Its
answers.json has the SHA-256 of what the version that wrote it printed for each read. Never remake
one: when a format changes, add another. The second is the first after an upgrade and two
amendments, so it has files of the late log, side streams and revisions. Those named for a release
were written by it, through old_data/make.py. From that of 5bf9aa5 on they have two groups, and a
sensor that has moved from one to the other and back. From 0.3.0 on they have a signed bundle too.
From 0.6.0 on they also have a backup of another cluster, which was stalled. From 0.7.0 on they
have the tier of a third.
"""

import hashlib
import json
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from gateways import settings
from harness import Cluster, eventually
from old_clusters import OLD_DATA, unpacked
from usage import EXPIRED, agreed_digests, digests, write

ARCHIVES = sorted(OLD_DATA.glob("storage-*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=[path.name for path in ARCHIVES])
def old(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    with unpacked(request.param, tmp_path) as cluster:
        yield cluster


def without_units(text: bytes) -> bytes:
    """CSV has since gained columns of units, after all the others."""
    lines = text.splitlines()
    added = lines[0].count(b",units.")
    return b"".join(line.rsplit(b",", added)[0] + b"\n" for line in lines)


def test_every_replica_gives_the_same_bytes_as_it_did(old: Cluster) -> None:
    old("dataset", "finish", "open")
    answers = json.loads((old.dir / "answers.json").read_text())
    assert {answer["read"][0] for answer in answers} >= {"at", "range", "digest"}
    for answer in answers:
        for replica in range(3):
            output = old(*answer["read"], "--replica", replica, "--wait", "60s", text=False).stdout
            output = without_units(output) if "csv" in answer["read"] else output
            assert hashlib.sha256(output).hexdigest() == answer["sha256"], (answer, replica)


def test_it_takes_new_records_and_knows_old_keys(old: Cluster) -> None:
    first = json.loads((old.dir / "retry.json").read_text())
    assert old.json("write", input=json.dumps(first["record"]))["stamp"] == first["stamp"]
    stamp = old.json("write", input='{"sensor": "relay", "values": {"tripped": false}}')["stamp"]
    picture = old.json("at", stamp, "--sensors", "relay", "--json", "--wait", "60s")
    assert picture["records"][0]["values"] == {"tripped": False}


def test_its_rejected_records_are_in_the_view_with_late_records(old: Cluster) -> None:
    def rows(*read: str) -> list[tuple[str, str]]:
        output = old(*read, "@1", "now", "--json", "--wait", "60s").stdout
        records = map(json.loads, output.splitlines())
        return [(r["sensor"], r["stamp"]) for r in records
                if r.get("reason") == "late" or "late" in r["flags"]]

    rejected = rows("late")
    assert rejected and set(rejected) <= set(rows("range", "--with-late"))


def written_by(*releases: str) -> pytest.MarkDecorator:
    archives = [ARCHIVES[0].with_name(f"storage-{release}.tar.xz") for release in releases]
    return pytest.mark.parametrize("old", archives, indirect=True, ids=releases)


WITH_BUNDLES = "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.10.0"
WITH_EXTRAS = written_by("0.2.0", "5bf9aa5", *WITH_BUNDLES)
WITH_MOVES = written_by("5bf9aa5", *WITH_BUNDLES)


def assert_answers(cluster: Cluster, file: Path) -> None:
    for answer in json.loads(file.read_text()):
        output = cluster(*answer["read"], "--wait", "60s", text=False).stdout
        assert hashlib.sha256(output).hexdigest() == answer["sha256"], answer


@WITH_EXTRAS
def test_its_backup_is_restored(old: Cluster, make_cluster: Callable[..., Cluster]) -> None:
    new = make_cluster(groups=1)
    new("restore", "--from", old.dir / "backup")
    new("dataset", "finish", "open")
    assert_answers(new, old.dir / "answers.json")


def test_a_backup_of_format_2_is_restored(trio: Cluster, tmp_path: Path) -> None:
    shutil.unpack_archive(ARCHIVES[0].with_name("storage-0.6.0.tar.xz"), folder := tmp_path / "old")
    assert (folder / "stalled-backup/manifest").read_bytes()[14] == 2  # Its first field.
    trio("restore", "--from", folder / "stalled-backup")
    assert_answers(trio, folder / "stalled-answers.json")


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0", "0.10.0"])
def test_its_tier_is_restored(release: str, trio: Cluster, tmp_path: Path) -> None:
    shutil.unpack_archive(OLD_DATA / f"storage-{release}.tar.xz", folder := tmp_path / "old")
    trio("backup", "--check", url := f"file://{folder / 'tier'}")
    trio("restore", "--from", url)
    assert_answers(trio, folder / "tier-answers.json")


@WITH_EXTRAS
def test_its_backup_is_added_to_and_keeps_what_is_dropped(old: Cluster, trio: Cluster) -> None:
    vault = old.dir / "backup"
    old("dataset", "drop", "open", "--yes")
    assert "open" in [each["name"] for each in old.json("backup", "--to", vault, "--json")["kept"]]
    old("backup", "--check", vault)
    trio("restore", "--from", vault, "--dataset", "open")
    trio("dataset", "finish", "open")
    assert trio.json("extent", "--dataset", "open", "--json")["first"]


@WITH_EXTRAS
def test_its_gateways_spool_is_taken_on(old: Cluster) -> None:
    def kept() -> int:
        reads = ("range", "@0", "stable"), ("late", "--all")
        return sum(old(*read, "--dataset", "spooled", "--json", "--wait", "60s").stdout.count("\n")
                   for read in reads)

    heard = json.loads((old.dir / "heard.json").read_text())
    assert kept() < heard
    old.spawn("gateway",
              settings(old, f'dataset = "spooled"\nslot = "old"\ndevices = ["{old.host}"]'))
    eventually(lambda: kept() == heard)


def assert_moved_keys_are_known(cluster: Cluster, old: Cluster) -> None:
    for first in json.loads((old.dir / "moved.json").read_text()):
        [answer] = write(cluster, first["record"])
        assert (answer["status"], answer.get("stamp")) == ("saved", first["stamp"])


@WITH_MOVES
def test_a_moved_sensors_keys_are_known_in_each_of_its_groups(old: Cluster) -> None:
    assert_moved_keys_are_known(old, old)


@WITH_MOVES
def test_a_moved_sensors_keys_are_known_once_its_backup_is_restored(
        old: Cluster, trio: Cluster) -> None:
    trio("restore", "--from", old.dir / "backup")
    assert_moved_keys_are_known(trio, old)


@WITH_MOVES
def test_its_hold_outlasts_a_retention(old: Cluster) -> None:
    [hold] = old.json("hold", "list", "--json")["holds"]
    held = agreed_digests(old, hold["to"])
    later = json.loads((old.dir / "moved.json").read_text())[0]["stamp"]
    old("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(old, later) == [EXPIRED] * 3)
    assert digests(old, hold["to"]) == held


@WITH_MOVES
def test_a_disk_from_before_the_upgrade_catches_up_after_a_power_loss(
        old: Cluster, request: pytest.FixtureRequest, tmp_path: Path) -> None:
    stamp = old.json("write", input='{"sensor": "relay", "values": {"tripped": false}}')["stamp"]
    before = agreed_digests(old, stamp)
    for node in old.nodes:
        old.kill(node)
    shutil.unpack_archive(request.node.callspec.params["old"], tmp_path / "again")
    shutil.rmtree(old.data_dir(2))
    (tmp_path / "again" / "node-2").rename(old.data_dir(2))

    old.up()

    eventually(lambda: digests(old, stamp) == before)


@written_by(*WITH_BUNDLES)
def test_its_bundle_verifies_against_the_store(old: Cluster) -> None:
    report = old.json("verify", "--bundle", old.dir / "bundle", "--json")
    assert report["store_checked"] and report["records"] > 1000
