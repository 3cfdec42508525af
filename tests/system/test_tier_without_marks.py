"""A tier has been copied by a tool that skips empty objects."""

from test_tier_cuts import remove
from tiers import Site, await_cut, listing, site
from usage import picture, save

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
