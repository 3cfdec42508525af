"""A tier's cuts go on, and can be restored, whatever has become of its objects meanwhile."""

import shutil
import time

import pytest
from harness import Cluster, eventually
from nodes import kill_nodes, settle
from object_stores import Folder, Minio
from test_tier_restore import restore
from tiers import Site, answers, await_cut, fill, listing, local_blocks, site, troubles
from usage import EXPIRED, digest, nanos, now, picture, place, save

__all__ = ["site"]


def leave_tier(cluster: Cluster, dataset: str = "live") -> None:
    left = eventually(lambda: cluster.json("dataset", "set", dataset, "--tier", "none", "--json"))
    eventually(lambda: not list(cluster.dir.glob(f"node-*/group-{left['groups'][0]}/tier")))


def remove(store: Folder, pattern: str) -> None:
    """Each folder goes in one step, since the nodes may be writing to it."""
    for folder in list(store.path.glob(pattern)):
        shutil.rmtree(folder.rename(store.path.parent / "removed"))


def test_a_retention_that_is_put_back_at_once_leaves_an_earlier_copy(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    stamp = save(cluster, "relay")
    before = picture(cluster, stamp)
    await_cut(cluster, store, stamp)
    cluster("dataset", "set", "live", "--retention", "100ms", "--yes")
    eventually(lambda: digest(cluster, stamp) == EXPIRED)
    cluster("dataset", "set", "live", "--retention", "forever")
    await_cut(cluster, store, now())
    restore(cluster, store, "--dataset", "live", "--copy", 1, "--as", "before")
    assert picture(cluster, stamp, "--dataset", "before") == before


@pytest.mark.parametrize("harm", ["missing", "damaged"])
def test_the_pieces_of_a_cut_are_uploaded_again(site: Site, harm: str) -> None:
    cluster = site.tiered(store := site.folder())
    written = fill(cluster, 12)
    before = answers(cluster, written)
    await_cut(cluster, store, written.end)
    for folder in "catalogue", "group-0/snapshots":
        piece = max(store.path.glob(f"*/{folder}/{'?' * 33}"),
                    key=lambda path: path.stat().st_size if path.exists() else 0)
        piece.unlink() if harm == "missing" else piece.write_bytes(b"other bytes")
    if harm == "missing":
        remove(store, "datasets")
        remove(store, "*/cuts")
    await_cut(cluster, store, now())
    restore(cluster, store, "--dataset", "live", "--as", "copy")
    assert answers(cluster, written, "--dataset", "copy") == before


def test_an_earlier_copy_that_has_lost_its_snapshot_is_not_listed(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, save(cluster, "relay"))
    cluster("dataset", "set", "live", "--retention", "1h", "--yes")
    [copy] = eventually(lambda: listing(cluster, store)["earlier"])
    order = nanos(copy["spans"][0]["to"]) + 2**63
    for piece in store.path.glob(f"*/group-0/snapshots/{order:016x}-*"):
        piece.unlink()
    assert "Copy 1 of 'live' cannot" in cluster("backup", "--list", store.url, expect=7).stderr
    eventually(lambda: "copy 1 cannot be restored" in troubles(cluster))


@pytest.mark.parametrize("leaves", [True, False])
def test_a_dataset_whose_folder_was_deleted_fills_it_again(site: Site, leaves: bool) -> None:
    cluster = site.tiered(store := site.folder(), local="forever")
    written = fill(cluster)
    before = answers(cluster, written)
    await_cut(cluster, store, written.end)
    [folder] = cluster.json("dataset", "list", "--json")["datasets"][0]["tier_folders"]
    if leaves:
        leave_tier(cluster)
    remove(store, folder)
    cluster("dataset", "set", "live", "--tier", store.url, expect=0 if leaves else None)
    await_cut(cluster, store, now())
    restore(cluster, store, "--dataset", "live", "--as", "copy")
    assert answers(cluster, written, "--dataset", "copy") == before


@pytest.mark.parametrize("late", [1, 3])
def test_a_folder_that_is_mounted_late_gets_cuts(site: Site, late: int) -> None:
    """Each node finds the folder by a link in its own working folder."""
    cluster = site.cluster(store := site.folder())
    store.path.mkdir()
    kill_nodes(cluster, *cluster.nodes)
    homes = [site.path / f"home-{node}" for node in cluster.nodes]
    for node, home in enumerate(homes):
        home.mkdir()
        (home / "mount").symlink_to(home if node < late else store.path)
        cluster.spawn("node", "--id", node, "--dir", cluster.data_dir(node), cwd=home, stderr=None)
    settle(cluster)
    cluster("dataset", "create", "west", "--tier", store.url)
    [folder] = cluster.json("dataset", "set", "live", "--tier", "file:///proc/self/cwd/mount",
                            "--json")["tier_folders"]
    eventually(lambda: any(list((home / "mount").glob(f"{folder}cuts/*")) for home in homes))
    eventually(lambda: (homes[0] / "freezeframe-tier").exists())
    for home in homes[:late]:
        (site.path / "link").symlink_to(store.path)
        (site.path / "link").replace(home / "mount")
    await_cut(cluster, store, save(cluster, "relay"), 2)


def test_a_restored_dataset_that_returns_to_its_tier_needs_its_source_no_more(site: Site) -> None:
    old = site.tiered(store := site.folder(), local="forever")
    written = fill(old)
    before = answers(old, written)
    await_cut(old, store, written.end)
    old.close()
    cluster = site.cluster(store)
    restore(cluster, store)
    await_cut(cluster, store, now())
    source = cluster.json("dataset", "list", "--json")["datasets"][0]["tier_folders"][1]
    leave_tier(cluster)
    remove(store, source)
    cluster("dataset", "set", "live", "--tier", store.url)
    await_cut(cluster, store, now())
    restore(cluster, store, "--dataset", "live", "--as", "copy")
    assert answers(cluster, written, "--dataset", "copy") == before


def test_the_object_of_a_rollup_is_uploaded_again(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    cluster("dataset", "set", "live", "--rollup", "100ms", "--retention", "1s", "--yes")
    save(cluster, "relay")
    lost = eventually(lambda: store.files("rollups"))[0]
    await_cut(cluster, store, now())
    lost.unlink()
    eventually(lost.exists)


def test_a_drain_waits_for_the_newcomers_local_retention(site: Site) -> None:
    cluster = site.tiered(store := site.own(Minio(site.path / "store")), local="1h", spares=1)
    await_cut(cluster, store, fill(cluster).end)
    with store.down():
        cluster("drain", 0)
        assert local_blocks(cluster, 3)


@pytest.mark.parametrize("harm", ["missing", "damaged"])
def test_a_cut_that_has_lost_a_block_is_not_listed(site: Site, harm: str) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, fill(cluster).end)
    kill_nodes(cluster, *cluster.nodes)
    cluster("backup", "--check", store.url)
    sound = (block := store.files()[0]).read_bytes()
    block.unlink() if harm == "missing" else block.write_bytes(bytes([sound[0] ^ 1]) + sound[1:])
    for command in "--list", "--check":
        assert f"{block.name} is {harm}" in cluster("backup", command, store.url, expect=7).stderr
    assert block.name in site.cluster(store)("restore", "--from", store.url).stderr


def test_a_salvage_has_the_sensors_that_came_after_the_last_cut(site: Site) -> None:
    old = site.tiered(store := site.folder(), groups=2)
    place(old, "far", 1)
    await_cut(old, store, now())
    kill_nodes(old, 3, 4, 5)

    def await_snapshots() -> None:
        least = f"{time.time_ns() + 2**63:016x}"
        eventually(lambda: len({path.name[:16] for path in store.path.glob("*/group-0/snapshots/*")
                                if path.name > least}) > 1)

    await_snapshots()  # There may be one more cut.
    stamp = save(old, "relay", 2)
    await_snapshots()
    old.close()
    new = site.cluster(store)
    restore(new, store, "--dataset", "live", "--as", "salvaged", "--salvage")
    assert [each["values"]["v"] for each in picture(new, stamp, "--dataset", "salvaged")] == [2]
