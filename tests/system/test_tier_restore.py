"""Restoring from a tier after every node is lost, and restoring one dataset beside others."""

import signal
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import paused
from object_stores import Folder, MakeStore, Minio, Store
from slow_links import from_afar
from tiers import (SENSORS, Site, Written, answers, await_cut, await_eviction, fill, listing,
                   local_blocks, site)
from usage import (EXPIRED, MakeCluster, digest, import_text, nanos, now, picture, place, record,
                   rows, save, shifted, verdict)

__all__ = ["site"]


def restore(cluster: Cluster, store: Store, *args: object) -> Any:
    return cluster.json("restore", "--from", store.url, "--json", *args)["datasets"][0]


@pytest.mark.parametrize("make_store", [Folder, Minio])
def test_a_new_cluster_attaches_to_the_tier(site: Site, make_store: MakeStore) -> None:
    store = site.own(make_store(site.path / "store"))
    old = site.tiered(store, groups=2)
    place(old, "quiet", 1)
    keyed = record("quiet", 3, seq=5)
    assert verdict(old, keyed) == "saved"
    written = fill(old, 96)
    before = answers(old, written)
    # From an earlier cut, the new nodes would get log that is due to become a block.
    eventually(lambda: not local_blocks(old))
    await_cut(old, store, now())
    missed = save(old, "quiet", 4, seq=6)
    old.close()

    new = site.cluster(store)
    restored = restore(new, store)
    assert nanos(written.end) <= nanos(restored["at"]) < nanos(missed)
    assert nanos(missed) <= nanos(restored["lost_through"])
    assert not local_blocks(new)
    for replica in range(3):
        assert answers(new, written, "--replica", replica) == before
    for read in (("at", missed), ("digest", shifted(restored["at"], 1)),
                 ("range", written.end, now()),
                 ("at", written.early, "--with-late", "--revision", missed)):
        done = new(*read, "--wait", "60s", expect=None)
        assert "lost" in done.stderr and not done.stdout, read
    assert verdict(new, keyed) == "saved"
    stamp = save(new, "quiet", 5, seq=7)
    assert [each["values"]["v"] for each in picture(new, stamp, "--sensors", "quiet")] == [5]
    across = (written.early, stamp, "--sensors", "quiet", "--allow-lost")
    values = [each["values"]["v"] for each in rows(new, "range", *across)]
    assert values[-1] == 5 and 4 not in values
    assert rows(new, "summary", *across)[0]["count"] == len(values)
    assert nanos(new.json("extent", "--json")["first"]) < nanos(written.early)


def test_a_restored_dataset_can_be_lost_and_restored_in_its_turn(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store)
    history: list[tuple[Written, list[str]]] = []
    for _ in range(2):
        written = fill(cluster)
        written.start = written.early if history else written.start
        history.append((written, answers(cluster, written)))
        await_cut(cluster, store, written.end)
        cluster.close()
        cluster = site.cluster(store)
        restore(cluster, store)
    assert len(cluster.json("dataset", "list", "--json")["datasets"][0]["tier_folders"]) == 3
    for written, before in history:
        assert answers(cluster, written) == before


def test_a_copy_outlives_the_retention_of_its_original(site: Site) -> None:
    store = site.folder()
    cluster = site.cluster(store)
    written = fill(cluster)
    before = answers(cluster, written)
    cluster("dataset", "set", "live", "--retention", "30s", "--yes", "--tier", store.url,
            "--local-retention", "0s")
    await_cut(cluster, store, written.end)
    assert "--as NEW" in cluster("restore", "--from", store.url, expect=8).stderr
    restore(cluster, store, "--dataset", "live", "--as", "copy")
    eventually(lambda: digest(cluster, written.end) == EXPIRED)
    # A group lets its snapshots go when it sees the cut after them.
    for _ in range(2):
        await_cut(cluster, store, now(), 2)
    assert answers(cluster, written, "--dataset", "copy") == before


def test_what_was_shortened_or_dropped_can_be_restored(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store)
    written = fill(cluster)
    before = answers(cluster, written)
    await_cut(cluster, store, written.end)
    await_eviction(cluster)
    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digest(cluster, written.end) == EXPIRED)
    eventually(lambda: listing(cluster, store)["earlier"])
    cluster("dataset", "drop", "live", "--yes")
    eventually(lambda: not listing(cluster, store)["datasets"])
    assert [each["why"] for each in listing(cluster, store)["earlier"]] == ["expired", "dropped"]
    assert "--dataset" in cluster("restore", "--from", store.url, expect=2).stderr
    restore(cluster, store, "--dataset", "live", "--copy", 1)
    assert answers(cluster, written) == before


def test_a_stalled_group_holds_the_cut_and_the_rest_can_be_salvaged(site: Site) -> None:
    store = site.folder()
    old = site.tiered(store, groups=2)
    place(old, "going", 0)
    await_cut(old, store, save(old, "going", 1))
    for node in 3, 4, 5:
        old.kill(node)
    later = save(old, "going", 2)

    def snapshots_past_it() -> set[str]:
        names = {path.name[:16] for path in store.path.glob("*/group-0/snapshots/*")}
        return {name for name in names if int(name, 16) - 2**63 > nanos(later)}

    eventually(lambda: len(snapshots_past_it()) > 1)
    old.close()
    new = site.cluster(store)
    assert nanos(restore(new, store)["at"]) < nanos(later)
    assert "lost" in new("at", later, expect=None).stderr
    life = new.json("dataset", "list", "--json")["datasets"][0]["tier_folders"][1].strip("/")
    restore(new, store, "--dataset", f"live@{life}", "--as", "salvaged", "--salvage")
    assert [each["values"]["v"] for each in picture(new, later, "--dataset", "salvaged")] == [2]


def test_an_interrupted_restore_beside_others_shuts_only_its_own_dataset(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store)
    written = fill(cluster)
    before = answers(cluster, written)
    await_cut(cluster, store, written.end)
    command = ("restore", "--from", store.url, "--dataset", "live", "--as", "copy")
    has_begun = (cluster.data_dir(2) / "group-1").exists
    with from_afar(cluster, 0, is_cut=has_begun) as file:  # So it cannot end before it is killed.
        restoring = cluster.spawn(*command, "--cluster", file)
        while not has_begun():
            assert restoring.poll() is None
        with paused(cluster, 2):
            restoring.kill()
            assert restoring.wait() == -signal.SIGKILL
    assert "interrupted" in cluster("at", written.early, "--dataset", "copy", expect=5).stderr
    assert len(picture(cluster, save(cluster, "new"))) == len(SENSORS) + 1
    cluster(*command)
    assert answers(cluster, written, "--dataset", "copy") == before


def test_one_dataset_of_a_backup_is_restored_into_a_cluster_that_is_in_use(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    old, busy = make_cluster(groups=2), make_cluster(groups=1)
    import_text(old, "a.csv", "time,v\n2024-01-01T00:00:00Z,1\n", "--dataset", "faults")
    place(old, "relay", 1)
    stamp = save(old, "relay", 2)
    old("backup", "--to", vault := tmp_path / "vault")
    own = save(busy, "breaker")
    busy("restore", "--from", vault, "--dataset", "live", expect=8)
    busy("restore", "--from", vault, "--dataset", "live", "--as", "west")
    busy("restore", "--from", vault, "--dataset", "faults")
    assert digest(busy, stamp, "--dataset", "west") == digest(old, stamp)
    assert picture(busy, stamp, "--dataset", "faults") == picture(old, stamp, "--dataset", "faults")
    assert [each["sensor"] for each in picture(busy, own)] == ["breaker"]
    assert verdict(busy, record("relay", 3), "--dataset", "west") == "saved"


def test_a_restore_does_not_count_as_a_shortening_of_the_retention(site: Site) -> None:
    store = site.folder()
    cluster = site.tiered(store)
    cluster("dataset", "set", "live", "--retention", "1h", "--yes")
    await_cut(cluster, store, save(cluster, "relay"))
    earlier = eventually(lambda: listing(cluster, store)["earlier"])
    restore(cluster, store, "--dataset", "live", "--as", "copy")
    await_cut(cluster, store, now(), 2)
    assert len(listing(cluster, store)["earlier"]) == len(earlier)
