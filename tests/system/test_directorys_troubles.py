"""`status` says why the directory cannot do what it has to."""

from harness import Cluster, eventually
from nodes import dead, start_nodes
from tiers import Site, await_cut, listing, site
from usage import MakeCluster, now

__all__ = ["site"]


def warnings(cluster: Cluster) -> str:
    return str(cluster("status", "--json", expect=None).stdout)


def test_a_dead_replica_that_nothing_can_replace(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=0)
    cluster("replace", "--after", "1s")
    cluster.kill(2)
    eventually(lambda: "cannot replace a dead replica: no spare node" in warnings(cluster))
    start_nodes(cluster, 2)
    eventually(lambda: "cannot replace" not in warnings(cluster))


def test_a_dropped_dataset_that_cannot_be_purged(site: Site) -> None:
    cluster = site.cluster(store := site.folder())
    cluster("dataset", "create", "west", "--tier", store.url)
    await_cut(cluster, store, now())
    cluster("dataset", "drop", "west", "--yes")
    eventually(lambda: listing(cluster, store)["earlier"])
    with dead(cluster, *cluster.nodes):
        for version in store.path.glob("*/cuts/*"):
            version.write_bytes(bytes(100))
    eventually(lambda: "in the cuts of 'west': every object" in warnings(cluster))
