"""A backup that exits 0 is whole, recent and of this cluster's data, and restores as such."""

import contextlib
import itertools
import json
import shutil
import time
from pathlib import Path

import pytest
from disks import MB, fill, small_disks
from harness import PATIENCE_S, Cluster, eventually
from nodes import kill_nodes, paused, start_again_with_nothing, start_nodes, status
from usage import (MS, SECOND, MakeCluster, Script, archived, group_of, import_text, load, loaded,
                   nanos, now, place, record, records_stored, rows, save, write)


@pytest.fixture
def vault(tmp_path: Path) -> Path:
    return tmp_path / "vault"


def restored(make_cluster: MakeCluster, vault: Path) -> Cluster:
    cluster = make_cluster(groups=1)
    cluster("restore", "--from", vault)
    return cluster


def test_a_rebuilt_cluster_backs_up_to_its_old_folder(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    values = {"fault-a": 111, "fault-b": 222}
    for name, value in values.items():
        import_text(trio, "relay.csv", f"time,v\n2020-01-01T00:00:00Z,{value}\n", "--dataset", name)
    save(trio, "bus")
    trio("backup", "--to", vault)

    start_again_with_nothing(trio)
    trio("restore", "--from", vault)
    for _ in range(5):
        save(trio, "bus", 2)
    assert "former life" in trio("backup", "--to", vault, expect=8).stderr

    new = restored(make_cluster, vault)
    assert {name: archived(new, name)[0]["values"]["v"] for name in values} == values


def test_a_backup_folder_restores_after_a_forced_recovery(
        cluster: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    cluster("replace", "--after", "never")
    save(cluster, "first")
    save(cluster, "relay")
    assert group_of(cluster, "relay") == 1
    cluster.kill(5)
    for value in range(100, 103):
        save(cluster, "relay", value)
    cluster("backup", "--to", vault)

    for node in 3, 4:
        cluster.wipe(node)
    start_nodes(cluster, 3, 4, 5)
    time.sleep(2)
    cluster("recover", "--trust-disks", "--yes")
    for value in range(200, 208):
        save(cluster, "relay", value)
    time.sleep(0.5)
    assert "lost records" in cluster("backup", "--to", vault, expect=8).stderr

    assert records_stored(restored(make_cluster, vault)) == 5


def test_a_cluster_that_was_put_back_does_not_replace_its_backup(
        trio: Cluster, make_cluster: MakeCluster, vault: Path, tmp_path: Path) -> None:
    save(trio, "relay")
    trio.down()
    shutil.copytree(trio.dir, tmp_path / "copy")
    trio.up()
    save(trio, "relay", 2)
    trio("backup", "--to", vault)
    trio.down()
    shutil.rmtree(trio.dir)
    (tmp_path / "copy").rename(trio.dir)
    trio.up()
    for value in range(10):
        save(trio, "relay", value)

    assert "lost records" in trio("backup", "--to", vault, expect=8).stderr

    assert records_stored(restored(make_cluster, vault)) == 2


def test_the_revision_of_a_backups_instant_is_the_same_once_restored(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    trio("dataset", "set", "live", "--max-skew", "10s")
    script = Script(trio)
    script.save("early")
    assert script.write(record("tardy", seq=1, time=now(-60)))["status"] == "late"
    backup = None
    for seq in itertools.count(2):
        # The first of these takes the batch's logging stamp past the backup's instant.
        script.send(record("early", time=now(3)))
        script.send(record("tardy", seq=seq, time=now(-60)))
        script.answer(), script.answer()
        if seq == 50:
            backup = trio.spawn("backup", "--to", vault, "--json")
        if backup and backup.poll() is not None:
            break
    assert backup
    at = json.loads(backup.communicate()[0])["at"]

    read = "range", "@0", at, "--with-late", "--revision", at
    assert rows(restored(make_cluster, vault), *read) == rows(trio, *read)


def test_a_backup_of_a_stalled_dataset_says_so(cluster: Cluster, vault: Path) -> None:
    place(cluster, "relay", 1)
    save(cluster, "relay")
    records_stored(cluster)
    assert "stalled" not in cluster("backup", "--to", vault).stderr
    kill_nodes(cluster, 3, 4)
    assert "'live' was stalled" in cluster("backup", "--to", vault.with_name("other")).stderr


def test_a_backup_is_recent_although_one_disk_is_full(
        make_cramped: MakeCluster, vault: Path) -> None:
    cluster = make_cramped({2: 300})
    loaded(cluster)
    time.sleep(1)
    fill(cluster.data_dir(2), leaving=20 * MB)
    time.sleep(12)
    frontier = status(cluster)["frontier"]
    assert cluster.json("backup", "--to", vault, "--json")["at"] >= frontier


def test_a_backup_is_recent_although_the_lateness_is_long(trio: Cluster, vault: Path) -> None:
    trio("dataset", "set", "live", "--lateness", "10s")
    time.sleep(11)
    stamp = save(trio, "relay")
    assert trio.json("backup", "--to", vault, "--json")["at"] >= stamp


def test_moved_sensors_keep_their_keys_through_a_restore(
        make_cluster: MakeCluster, vault: Path) -> None:
    cluster = make_cluster(groups=3)
    cluster("dataset", "set", "live", "--lateness", "2s")
    for group, sensor in enumerate(["east", "middle", "west"]):
        place(cluster, sensor, group)
    script, seqs = Script(cluster), iter(range(1, 1000))

    def feed(rounds: int) -> list[tuple[dict[str, object], str]]:
        saved = []
        for _, seq in zip(range(rounds), seqs):
            for sensor in "east", "west":
                one = record(sensor, session=2, seq=seq, time=now())
                saved.append((one, script.save(sensor, session=2, seq=seq, time=one["time"])))
            time.sleep(0.05)
        return saved

    retries = feed(10)[10:12]
    cluster("sensors", "east", "west", "--move-to", 1)
    feed(70)
    cluster("sensors", "west", "--move-to", 0)
    feed(70)
    script.close()
    cluster("backup", "--to", vault)

    for each in cluster, restored(make_cluster, vault):
        for one, stamp in retries:
            [answer] = write(each, one)
            assert (answer["status"], answer.get("stamp")) == ("saved", stamp)
        Script(each).send(record("east", session=1, seq=1, time=now()))  # It needs a look-up.
        time.sleep(3)
        each("at", "now", "--wait", "10s")


def test_half_an_import_is_not_restored_as_whole(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    def table(name: str, first: int, count: int) -> list[object]:
        start = nanos("2020-01-01T00:00:00.000000000Z") + first * MS
        file = trio.dir / f"{name}.csv"
        file.write_text("time,v\n" + "".join(f"{start + n * MS},{n}\n" for n in range(count)))
        return [file, "--dataset", "event", "--sensor", "relay", "--keep-open"]

    def logged() -> int:
        with contextlib.suppress(FileNotFoundError):
            logs = (trio.data_dir(0) / "group-1").glob("log-*")
            return sum(file.stat().st_blocks * 512 for file in logs)
        return 0

    trio("replace", "--after", "never")
    trio("dataset", "drop", "live", "--yes")
    trio("import", *table("one", 0, 10))
    large = table("two", 100, 1_500_000)
    with trio.paused(2):  # It makes the backup slow, as a large one is.
        time.sleep(1)
        backup = trio.spawn("backup", "--to", vault)
        time.sleep(0.5)
        importing = trio.spawn("import", *large)
        while logged() < 9 * MB and importing.poll() is None:
            time.sleep(0.001)
        importing.kill()
        assert backup.wait(PATIENCE_S) == 0

    new = restored(make_cluster, vault)
    if new("dataset", "finish", "event", expect=None).returncode == 0:
        end = f"@{1_700_000_000 * SECOND}"
        assert records_stored(new, end, "--dataset", "event") in (10, 1_500_010)
    else:
        new("dataset", "finish", "event", expect=8)


def test_a_backup_reuses_the_room_that_a_failed_one_took(trio: Cluster, tmp_path: Path) -> None:
    vault = tmp_path / "disk" / "vault"
    with small_disks({vault.parent: 30}):
        trio("backup", "--to", vault)
        trio("dataset", "create", "big")
        load(trio, 400, 1000, seconds=8, dataset="big").wait()
        assert trio("backup", "--to", vault, expect=None).returncode != 0
        trio("dataset", "drop", "big", "--yes")
        load(trio, 400, 1000, seconds=1).wait()
        trio("backup", "--to", vault)


def test_a_restore_can_be_repeated_with_a_node_dead(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    load(trio, 400, 1000, seconds=1).wait()
    trio("dataset", "create", "east")
    trio("backup", "--to", vault)
    new = make_cluster(groups=2, spares=1)

    restoring = new.spawn("restore", "--from", vault)
    while not any(new.data_dir(0).glob("group-2*")) and restoring.poll() is None:
        time.sleep(0.001)
    new.kill(1)
    if restoring.wait(PATIENCE_S) != 0:
        new("restore", "--from", vault)

    new("status")
    eventually(lambda: records_stored(new) == records_stored(trio))


def test_a_restore_begins_though_the_directory_changes_meanwhile(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    save(trio, "relay")
    trio("backup", "--to", vault)
    new = make_cluster(groups=1, spares=1)
    with paused(new, 3):  # A restore waits for its answer, between a look and its first change.
        restore = new.spawn("restore", "--from", vault)
        for minutes in range(1, 6):
            new("replace", "--after", f"{minutes}m", expect=None)
            time.sleep(0.1)
        assert restore.wait(PATIENCE_S) == 0
    assert records_stored(new) == 1
