"""History in an object store: the same answers, and what happens when the store fails."""

import shutil
from pathlib import Path

import disks
import pytest
from harness import Cluster, eventually
from nodes import dead, kill_nodes, settle, start_nodes
from object_stores import KEY, SECRET, Folder, MakeStore, Minio, Seaweed
from tiers import (Site, answers, await_cut, await_eviction, confirm, fill, local_blocks, metric,
                   site, troubles)
from usage import EXPIRED, digest, digests, now, picture, save

__all__ = ["site"]

UNAVAILABLE = 5
UNSAFE = 8
WRITE_ID_SIZE = 18  # What follows a file's bytes in its object.


def minio_with_tls(path: Path) -> Minio:
    return Minio(path, tls=True)


def flip_a_byte(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[-WRITE_ID_SIZE - 10] ^= 1
    path.write_bytes(content)


def has_receipt(path: Path) -> bool:
    return path.with_suffix(".read").exists()


@pytest.mark.parametrize("make_store", [Folder, minio_with_tls, Seaweed])
def test_every_read_is_the_same_from_the_tier(site: Site, make_store: MakeStore) -> None:
    store = site.own(make_store(site.path / "store"))
    cluster = site.cluster(store)
    written = fill(cluster)
    before = answers(cluster, written)
    cluster("dataset", "set", "live", "--tier", store.url, "--local-retention", "0s")
    await_eviction(cluster)
    for replica in range(3):
        assert answers(cluster, written, "--replica", replica) == before
    assert not troubles(cluster)
    with dead(cluster):
        pass
    assert answers(cluster, written) == before
    assert SECRET not in cluster("audit").stdout + cluster("dataset", "list", "--json").stdout


@pytest.mark.parametrize("make_store", [Folder, Minio])
def test_a_tier_that_is_down_stops_only_its_own_reads(site: Site, make_store: MakeStore) -> None:
    store = site.own(make_store(site.path / "store"))
    cluster = site.tiered(store)
    first = fill(cluster)
    await_eviction(cluster)
    with store.down():
        refused = cluster("range", first.start, first.end, expect=UNAVAILABLE)
        assert not refused.stdout
        eventually(lambda: store.url in troubles(cluster) and metric(cluster, 0, "tier_trouble"))
        assert store.url in cluster("at", first.early, expect=UNAVAILABLE).stderr
        assert picture(cluster, save(cluster, "relay"), "--sensors", "relay")
        second = fill(cluster, 24)
        eventually(lambda: all(local_blocks(cluster, node) for node in range(3)))
    await_eviction(cluster)
    eventually(lambda: not troubles(cluster))
    for written in first, second:
        one, other = (answers(cluster, written, "--replica", replica) for replica in (0, 2))
        assert one == other


def test_a_wrong_credential_is_named_and_can_be_changed_with_no_restart(site: Site) -> None:
    store = site.own(Minio(site.path / "store"))
    store.env["AWS_ACCESS_KEY_ID"] = ""
    secrets = Path(store.env["AWS_SHARED_CREDENTIALS_FILE"])
    profile = f"# A comment.\n[default]\naws_access_key_id = {KEY}\naws_secret_access_key = "
    secrets.write_text(profile + "a-wrong-secret\n")
    cluster = site.cluster(store)
    fill(cluster)
    done = cluster("dataset", "set", "live", "--tier", "s3://no-such-bucket",
                   "--local-retention", "0s", expect=UNAVAILABLE)
    assert "the change is saved" in done.stderr and "SignatureDoesNotMatch" in done.stderr
    assert "a-wrong-secret" not in done.stderr + cluster.log(0)
    secrets.write_text(profile + SECRET + "\n")
    eventually(lambda: "NoSuchBucket" in troubles(cluster) and "Signature" not in troubles(cluster))
    assert local_blocks(cluster)
    cluster("dataset", "set", "live", "--tier", store.url)
    await_eviction(cluster)


def test_a_server_that_is_not_trusted_gets_nothing(site: Site) -> None:
    store = site.own(Minio(site.path / "store", tls=True))
    del store.env["AWS_CA_BUNDLE"]
    done = site.cluster(store)("dataset", "set", "live", "--tier", store.url, expect=UNAVAILABLE)
    assert "its certificate is not trusted" in done.stderr


def test_the_nodes_keep_their_files_while_the_tier_is_full(site: Site) -> None:
    store = site.folder()
    with disks.small_disks({store.path: 200}):
        cluster = site.tiered(store)
        disks.fill(store.path, 0)
        written = fill(cluster)
        before = answers(cluster, written)
        eventually(lambda: "it is full" in troubles(cluster))
        assert all(local_blocks(cluster, node) for node in range(3))
        disks.make_room(store.path)
        await_eviction(cluster)
        assert answers(cluster, written) == before


def test_an_object_damaged_after_its_receipt_is_mended_before_eviction(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store, local="forever")
    written = fill(cluster)
    before = answers(cluster, written)
    eventually(lambda: sum(map(has_receipt, store.files()[:2])) == 2)
    first, second = store.files()[:2]
    flip_a_byte(first)
    second.unlink()
    cluster("dataset", "set", "live", "--local-retention", "0s")
    await_eviction(cluster)
    assert answers(cluster, written) == before


def test_a_tier_that_is_only_a_backup_is_mended_too(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store, local="forever")
    fill(cluster)
    eventually(lambda: sum(map(has_receipt, store.files()[:2])) == 2)
    sound = {path: path.read_bytes()[:-WRITE_ID_SIZE] for path in store.files()[:2]}
    first, second = sound
    flip_a_byte(first)
    second.unlink()
    second.with_suffix(".read").unlink()
    eventually(lambda: all(has_receipt(path) and path.read_bytes()[:-WRITE_ID_SIZE] == content
                           for path, content in sound.items()))
    eventually(lambda: not troubles(cluster))


def test_damage_to_the_only_copy_is_named_and_nothing_is_written_off(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store, local="forever")
    written = fill(cluster)
    before = answers(cluster, written)
    cluster("dataset", "set", "live", "--local-retention", "0s")
    await_eviction(cluster)
    with dead(cluster):
        flip_a_byte(damaged := store.files()[0])
    settle(cluster)
    refused = cluster("range", written.start, written.end, expect=None)
    assert "checksum" in refused.stderr and not refused.stdout
    eventually(lambda: f"{damaged.name} is damaged" in troubles(cluster))
    cluster.wipe(1)
    start_nodes(cluster, 1)
    cluster("verify", now(), "--wait", "60s")
    flip_a_byte(damaged)
    confirm(cluster)
    eventually(lambda: not troubles(cluster))
    assert eventually(lambda: answers(cluster, written)) == before


def test_nodes_on_one_host_upload_but_keep_their_files(trio: Cluster, tmp_path: Path) -> None:
    store = Folder(tmp_path / "tier")
    trio("dataset", "set", "live", "--tier", store.url, "--local-retention", "0s")
    fill(trio)
    eventually(lambda: list(store.path.rglob("*.read-on-one-host")))
    eventually(lambda: "one host" in troubles(trio))
    assert all(local_blocks(trio, node) for node in range(3))
    assert not list(store.path.rglob("*.read"))


def test_a_tier_cannot_change_while_it_has_the_only_copy(site: Site) -> None:
    old, new = site.folder("old"), site.folder("new")
    cluster = site.tiered(old)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster)
    for url in new.url, "none":
        done = cluster("dataset", "set", "live", "--tier", url, expect=UNSAFE)
        assert "the only copy" in done.stderr
    cluster("dataset", "set", "live", "--local-retention", "forever")
    eventually(
        lambda: cluster("dataset", "set", "live", "--tier", new.url, "--local-retention", "0s"))
    shutil.rmtree(old.path)
    await_eviction(cluster)
    assert answers(cluster, written) == before


def test_objects_expire_but_for_those_of_a_hold(site: Site) -> None:
    store = site.folder()
    cluster = site.cluster(store)
    held, other = fill(cluster, 24), fill(cluster, 64)
    kept = digest(cluster, held.early)
    cluster("hold", "add", held.start, held.early, "--why", "a fault")
    # Shortened after the tier was set, all would be kept for seven days.
    cluster("dataset", "set", "live", "--retention", "15s", "--yes", "--tier", store.url,
            "--local-retention", "0s")
    await_eviction(cluster)
    uploaded = store.files()
    eventually(lambda: not uploaded[-1].exists())
    assert uploaded[0].exists()
    assert digests(cluster, held.early) == [kept] * 3
    assert digests(cluster, other.early) == [EXPIRED] * 3


def test_a_newcomer_copies_nothing_that_is_in_the_tier_even_while_that_is_down(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store, spares=1)
    written = fill(cluster, 64)
    before = answers(cluster, written)
    await_eviction(cluster, 0, 1, 2)
    cluster.kill(0)
    with store.down():
        cluster("replace", 0)
        cluster("verify", now(), "--wait", "60s")
    assert not {path.name for path in local_blocks(cluster, 3)} & {
        path.name[-16:] for path in store.files()[:2]}
    for replica in range(3):
        assert eventually(lambda: answers(cluster, written, "--replica", replica)) == before


def test_a_drain_waits_for_a_newcomer_that_cannot_reach_the_tier(site: Site) -> None:
    store = site.own(Minio(site.path / "store"))
    cluster = site.tiered(store, spares=2)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster, 0, 1, 2)
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 3, 4, env={"AWS_SECRET_ACCESS_KEY": "a-wrong-secret"})
    eventually(lambda: cluster("drain", 0))
    eventually(lambda: "has not reached the tier" in cluster("drain", 1, expect=UNSAFE).stderr)
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 3, 4)
    eventually(lambda: cluster("drain", 1))
    assert answers(cluster, written) == before


def test_a_backup_has_what_is_only_in_the_tier(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster)
    cluster("backup", "--to", site.path / "vault")
    cluster.close()
    shutil.rmtree(store.path)
    heir = site.cluster(store)
    heir("restore", "--from", site.path / "vault")
    assert answers(heir, written) == before


def test_wrong_settings_are_refused(trio: Cluster, tmp_path: Path) -> None:
    for url in "history", "file://relative", "file:///", "s3://me:hidden@grid", "file:///a/../b":
        assert "hidden" not in trio("dataset", "set", "live", "--tier", url, expect=2).stderr
    done = trio("dataset", "set", "live", "--local-retention", "1h", expect=2)
    assert "needs a tier" in done.stderr
    done = trio("dataset", "create", "old", "--archive", "--tier", f"file://{tmp_path}", expect=2)
    assert "only a live dataset" in done.stderr
    assert trio.json("dataset", "list", "--json")["datasets"][0]["tier"] is None


def test_an_object_that_is_lost_with_its_receipt_is_named_and_stops_no_newcomer(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store, spares=1)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster, 0, 1, 2)
    await_cut(cluster, store, now())
    lost = store.files()[0]
    content = lost.read_bytes()
    with dead(cluster):
        lost.unlink()
        lost.with_suffix(".read").unlink()
    settle(cluster)
    eventually(lambda: lost.name in cluster("backup", "--to", site.path / "vault",
                                            expect=UNAVAILABLE).stderr)
    cluster.kill(0)
    cluster("replace", 0)
    cluster("verify", now(), "--wait", "60s")
    lost.write_bytes(content)
    for replica in range(3):
        assert eventually(lambda: answers(cluster, written, "--replica", replica)) == before
