"""A copy of a cluster's disks has the original's identity, and must not harm their tier."""

import contextlib
import shutil
from collections.abc import Iterator

from harness import Cluster, Program, eventually
from nodes import kill_nodes, settle, start_nodes
from object_stores import Folder
from test_spreading import Machines
from test_tier_cuts import remove
from test_tier_restore import restore
from tiers import Site, answers, await_cut, await_eviction, fill, listing, site, troubles
from usage import EXPIRED, digests, now, picture, save

__all__ = ["site"]


@contextlib.contextmanager
def copy_of(site: Site, cluster: Machines) -> Iterator[Cluster]:
    """It runs on other hosts. The original is left stopped."""
    kill_nodes(cluster, *cluster.nodes)
    copy = Cluster(shutil.copytree(cluster.dir, site.path / "copy"))
    copy.file.write_text(cluster.file.read_text().replace(f"{cluster.network}.",
                                                          f"{cluster.network}.1"))
    try:
        start_nodes(copy, *cluster.nodes)
        yield copy
    finally:
        Program.close(copy)


def cut_of(cluster: Cluster, store: Folder) -> str:
    [dataset] = listing(cluster, store)["datasets"]
    return str(dataset["at"])


def await_new_cut(cluster: Cluster, store: Folder) -> None:
    """A group that was down for long needs a client's word for the time."""
    eventually(lambda: cluster("at", "now"))
    await_cut(cluster, store, now())


def test_a_copy_neither_deletes_nor_stores_anything(site: Site) -> None:
    cluster = site.tiered(store := site.folder(), spares=1)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster, 0, 1, 2)
    await_cut(cluster, store, written.end)
    with copy_of(site, cluster) as copy:
        cut, objects = cut_of(cluster, store), set(store.path.glob("*/group-0/[hs]*/**/*"))
        eventually(lambda: save(copy, "relay", -1))
        eventually(lambda: copy("replace", 0))
        eventually(lambda: copy("dataset", "set", "live", "--retention", "1s", "--yes"))
        eventually(lambda: digests(copy, written.end) == [EXPIRED] * 3)
        eventually(lambda: "may be a copy" in copy.log(3))
        copy("dataset", "drop", "live", "--yes")
        assert set(store.path.glob("*/group-0/[hs]*/**/*")) == objects
        assert cut_of(cluster, store) == cut
        start_nodes(cluster, *cluster.nodes)
        settle(cluster)
        await_cut(cluster, store, stamp := save(cluster, "relay", 1))
    assert answers(cluster, written) == before
    restore(cluster, store, "--dataset", "live", "--as", "back")
    [relay] = picture(cluster, stamp, "--dataset", "back", "--sensors", "relay")
    assert relay["values"]["v"] == 1


def test_the_original_deletes_nothing_that_a_copy_has_evicted(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    # With any less, the log is not rewritten.
    cluster("dataset", "create", "brief", "--retention", "61s", "--tier", store.url,
            "--local-retention", "0s")
    written = fill(cluster, dataset="brief")
    before = answers(cluster, written, "--dataset", "brief")
    await_eviction(cluster)
    with copy_of(site, cluster) as copy:
        eventually(lambda: copy("dataset", "set", "brief", "--retention", "forever"))
        eventually(lambda: list(store.path.glob("*/kept-for-copies/*")))
        start_nodes(cluster, *cluster.nodes)
        eventually(lambda: "a copy of this cluster's disks" in troubles(cluster))
        eventually(lambda: cluster("at", written.end, "--dataset", "brief", expect=4), 240)
        for _ in range(3):
            await_cut(cluster, store, now(), 2)
        assert answers(copy, written, "--dataset", "brief") == before
    remove(store, "*/kept-for-copies")
    eventually(lambda: not store.files() and not troubles(cluster))


def test_a_cluster_that_has_moved_goes_on_once_the_operator_says_so(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    with copy_of(site, cluster) as moved:
        eventually(lambda: "/keepers/ in the tier" in troubles(moved))
        remove(store, "*/keepers")
        await_new_cut(moved, store)
        eventually(lambda: not troubles(moved))


def test_a_copy_is_known_by_its_hosts_if_the_tier_has_no_keepers_yet(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    with copy_of(site, cluster) as copy:
        kill_nodes(copy, *[node for node in cluster.nodes if eventually(lambda: copy.pid(node))])
        remove(store, "*/keepers")  # As under 0.7.0.
        cut = cut_of(cluster, store)
        start_nodes(copy, *cluster.nodes)
        eventually(lambda: save(copy, "relay"))
        eventually(lambda: "in the cuts of 'live': this node may be a copy" in troubles(copy))
        assert cut_of(cluster, store) == cut
        start_nodes(cluster, *cluster.nodes)
        await_new_cut(cluster, store)


def test_a_group_that_a_copy_has_added_does_not_stop_the_originals(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    new_class = "dataset", "set", "live", "--class", "slow", "--lateness", "100ms"
    with copy_of(site, cluster) as copy:
        eventually(lambda: copy(*new_class))
        eventually(lambda: "may be a copy" in troubles(copy))
    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: cluster(*new_class))
    await_new_cut(cluster, store)


def test_nodes_that_move_one_at_a_time_need_no_operator(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.data_dir(node).symlink_to(cluster.data_dir(node).rename(site.path / f"new-{node}"))
        start_nodes(cluster, node)
        [keeper] = store.path.glob(f"*/keepers/of-0/node-{node}")
        eventually(lambda: f"new-{node}".encode() in keeper.read_bytes())
        settle(cluster)
    await_cut(cluster, store, now())
