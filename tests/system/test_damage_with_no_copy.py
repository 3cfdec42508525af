"""History that is damaged wherever it is kept."""

from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import dead
from test_tier import flip_a_byte
from tiers import Site, await_eviction, fill, local_blocks, site, troubles
from usage import EXPIRED, digest

__all__ = ["site"]


@known_bug("the nodes only sample what they have evicted", fails_at="in troubles")
def test_an_evicted_object_that_is_damaged_is_reported_with_no_read(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    fill(cluster)
    await_eviction(cluster)
    flip_a_byte(damaged := store.files()[-1])
    eventually(lambda: damaged.name in troubles(cluster), 10)


@known_bug("nothing after that block expires", fails_at="== EXPIRED")
def test_a_block_that_nobody_can_roll_up_does_not_stop_the_retention(trio: Cluster) -> None:
    written = fill(trio)
    eventually(lambda: all(local_blocks(trio, node) for node in trio.nodes))
    with dead(trio, *trio.nodes):
        for path in local_blocks(trio):
            flip_a_byte(path)
    eventually(lambda: trio("dataset", "set", "live", "--retention", "1s", "--rollup", "10ms",
                            "--yes"))
    eventually(lambda: digest(trio, written.end) == EXPIRED, 8)
