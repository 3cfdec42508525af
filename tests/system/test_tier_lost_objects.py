"""A tier has lost a small object along with its cluster."""

from test_tier_cuts import remove
from tiers import Site, await_cut, listing, site
from usage import now, picture, save

__all__ = ["site"]


def test_a_dataset_is_restored_without_its_mark(site: Site) -> None:
    old = site.tiered(store := site.folder())
    await_cut(old, store, stamp := save(old, "relay"))
    old.close()
    remove(store, "datasets")
    new = site.cluster(store)
    assert len(listing(new, store)["datasets"]) == 1
    new("restore", "--from", store.url)
    assert picture(new, stamp)


def test_a_lost_catalogue_stops_only_its_own_dataset(site: Site) -> None:
    old = site.tiered(store := site.folder())
    old("dataset", "create", "west", "--tier", store.url)
    await_cut(old, store, now(), 2)
    [live] = [each["tier_folders"][0] for each in old.json("dataset", "list", "--json")["datasets"]
              if each["name"] == "live"]
    old.close()
    remove(store, f"{live.strip('/')}/catalogue")
    new = site.cluster(store)
    done = new("restore", "--from", store.url, expect=7)
    assert "'live' is not restored" in done.stdout + done.stderr
    assert "west" in new("dataset", "list").stdout
