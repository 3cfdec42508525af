"""A tier hears of each drop, and keeps what is needed to take it back."""

import pytest
from harness import eventually
from nodes import kill_nodes, settle, start_nodes
from test_backup_earlier_copies import await_expiry
from test_tier_restore import restore
from tiers import Site, await_cut, confirm, listing, site
from usage import now, picture, save

__all__ = ["site"]


def test_a_hold_that_is_dropped_among_restored_rollups_leaves_an_earlier_copy(site: Site) -> None:
    old = site.tiered(store := site.folder())
    old("hold", "add", now(), save(old, "relay"), "--why", "a fault")
    old("dataset", "set", "live", "--retention", "1s", "--rollup", "10ms", "--yes")
    await_expiry(old, now(1))
    old("backup", "--to", vault := site.path / "vault")
    old("restore", "--from", vault, "--dataset", "live", "--as", "heir")
    await_cut(old, store, now(), 2)

    def copies() -> int:
        return sum(each["name"] == "heir" for each in listing(old, store)["earlier"])

    before = copies()
    old("hold", "drop", 1, "--dataset", "heir")
    eventually(lambda: copies() > before)


def test_a_dropped_dataset_gives_way_to_its_heir_from_a_folder(site: Site) -> None:
    old = site.tiered(store := site.folder())
    await_cut(old, store, save(old, "relay", 1))
    old("backup", "--to", vault := site.path / "vault")
    old("dataset", "drop", "live", "--yes")
    eventually(lambda: listing(old, store)["earlier"])
    old("restore", "--from", vault, "--dataset", "live")
    await_cut(old, store, stamp := save(old, "relay", 2))
    old.close()
    restore(new := site.cluster(store), store)
    assert [each["values"]["v"] for each in picture(new, stamp)] == [2]


@pytest.mark.parametrize("all_restart", [False, True])
def test_the_next_writer_of_the_directory_tells_of_a_drop(site: Site, all_restart: bool) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, save(cluster, "relay"))
    with store.down():
        writer, *_ = eventually(
            lambda: [node for node in cluster.nodes if "in the cuts" in cluster.log(node)])
        cluster("dataset", "drop", "live", "--yes")
        eventually(lambda: not list(cluster.dir.glob("node-*/group-0/tier")))
        if all_restart:
            cluster("dataset", "create", "live")  # `settle` goes by it.
            kill_nodes(cluster, *cluster.nodes)
            start_nodes(cluster, *cluster.nodes)
            settle(cluster)
        cluster.kill(writer)
    if all_restart:  # Nothing tells these nodes from a copy.
        confirm(cluster)
    eventually(lambda: listing(cluster, store)["earlier"])


def test_a_dropped_dataset_gives_way_to_a_slower_one_of_its_name(site: Site) -> None:
    old = site.tiered(store := site.folder())
    await_cut(old, store, save(old, "relay"))
    old("dataset", "drop", "live", "--yes")
    old("dataset", "create", "live", "--tier", store.url, "--lateness", "20s")
    eventually(lambda: (listed := listing(old, store))["earlier"] and listed["datasets"], 120)
    old.close()
    restore(new := site.cluster(store), store)
    assert not new.json("sensors", "--json")["sensors"]


def test_a_look_at_an_earlier_copy_does_not_hide_the_latest_cut(site: Site) -> None:
    old = site.tiered(store := site.folder())
    await_cut(old, store, save(old, "relay", 1))
    old("dataset", "set", "live", "--retention", "1h", "--yes")
    await_cut(old, store, save(old, "relay", 2))
    old.close()
    restore(new := site.cluster(store), store, "--dataset", "live", "--copy", 1)
    await_cut(new, store, now())
    new("dataset", "drop", "live", "--yes")
    assert "2 datasets named 'live'" in new("restore", "--from", store.url, expect=2).stderr
