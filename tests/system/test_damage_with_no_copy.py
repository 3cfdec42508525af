"""History that is damaged wherever it is kept."""

import time

import pytest
from harness import Cluster, eventually
from nodes import dead
from test_tier import flip_a_byte
from tiers import Site, await_eviction, fill, local_blocks, site, troubles
from usage import EXPIRED, digests

__all__ = ["site"]

ROLLUPS = "dataset", "set", "live", "--retention", "1s", "--rollup", "10ms", "--yes"


def test_an_evicted_object_that_is_damaged_is_reported_with_no_read(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    fill(cluster)
    await_eviction(cluster)
    flip_a_byte(damaged := store.files()[-1])
    eventually(lambda: damaged.name in troubles(cluster))


def test_a_block_that_nobody_can_roll_up_does_not_stop_the_retention(trio: Cluster) -> None:
    written = fill(trio)
    eventually(lambda: all(local_blocks(trio, node) for node in trio.nodes))
    with dead(trio, *trio.nodes):
        for path in local_blocks(trio):
            flip_a_byte(path)
    eventually(lambda: trio(*ROLLUPS))
    eventually(lambda: digests(trio, written.end) == [EXPIRED] * 3)


@pytest.mark.parametrize("restarts", [0, 4])
def test_a_damaged_object_does_not_stop_the_retention(site: Site, restarts: int) -> None:
    cluster = site.tiered(store := site.folder())
    written = fill(cluster)
    await_eviction(cluster)
    for path in store.files():
        flip_a_byte(path)
    cluster(*ROLLUPS, expect=None)  # It is saved, though the tier may have trouble by now.
    # These two forget whom they have asked, and so fall behind one that has deleted the span.
    for node in (1, 2) * restarts:
        time.sleep(1.5)
        with dead(cluster, node):
            pass
    eventually(lambda: digests(cluster, written.end) == [EXPIRED] * 3)
