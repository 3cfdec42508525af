"""A tier hears of each drop, and keeps what is needed to take it back."""

from harness import eventually
from test_backup_earlier_copies import await_expiry
from test_tier_restore import restore
from tiers import Site, await_cut, listing, site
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


def test_the_next_writer_of_the_directory_tells_of_a_drop(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, save(cluster, "relay"))
    keeper = max(store.path.glob("*/keepers/of-[1-9]*/node-?"),
                 key=lambda path: path.stat().st_mtime)
    with store.down():
        cluster("dataset", "drop", "live", "--yes")
        eventually(lambda: not list(cluster.dir.glob("node-*/group-0/tier")))
        cluster.kill(int(keeper.name[-1]))
    eventually(lambda: listing(cluster, store)["earlier"])
