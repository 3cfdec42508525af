"""Datasets of one cluster that have different tiers."""

from object_stores import Minio
from tiers import Site, await_cut, site
from usage import now

__all__ = ["site"]


def test_a_silent_tier_does_not_hold_up_the_cuts_of_another(site: Site) -> None:
    cluster = site.cluster(bucket := site.own(Minio(site.path / "bucket")))
    for number in range(12):
        cluster("dataset", "create", f"other-{number}", "--tier", bucket.url)
    cluster("dataset", "set", "live", "--tier", (folder := site.folder()).url)
    with bucket.down():
        for _ in range(2):
            await_cut(cluster, folder, now())
