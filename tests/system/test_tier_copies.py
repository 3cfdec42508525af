"""A copy of a cluster's disks has the original's identity, and must not harm their tier."""

import contextlib
import shutil
from collections.abc import Callable, Iterator

import pytest
from harness import PATIENCE_S, Cluster, Program, eventually
from known_bugs import known_bug
from nodes import kill_nodes, settle, start_nodes
from object_stores import Folder
from test_spreading import Machines
from test_tier_cuts import remove
from test_tier_restore import restore
from tiers import Site, answers, await_cut, await_eviction, fill, listing, site, troubles
from usage import EXPIRED, digests, now, picture, save

__all__ = ["site"]

Where = Callable[[Machines], str]  # Gives a cluster file.


def on_other_hosts(cluster: Machines) -> str:
    return cluster.file.read_text().replace(f"{cluster.network}.", f"{cluster.network}.1")


def on_other_ports(cluster: Machines) -> str:
    return cluster.file.read_text().replace(":74", ":76")


def at_the_same_addresses(cluster: Machines) -> str:
    return cluster.file.read_text()


@contextlib.contextmanager
def copy_of(site: Site, cluster: Machines, where: Where,
            has_keepers: bool = True) -> Iterator[Cluster]:
    """The original is left stopped. Release 0.7.0 left no keepers."""
    kill_nodes(cluster, *cluster.nodes)
    if not has_keepers:
        remove(site.folder(), "*/keepers")
    copy = Cluster(shutil.copytree(cluster.dir, site.path / "copy"))
    copy.file.write_text(where(cluster))
    try:
        start_nodes(copy, *cluster.nodes)
        yield copy
    finally:
        Program.close(copy)


def cut_of(cluster: Cluster, store: Folder) -> str:
    [dataset] = listing(cluster, store)["datasets"]
    return str(dataset["at"])


def keepers_in(store: Folder) -> set[bytes]:
    return {path.read_bytes() for path in store.path.glob("*/keepers/of-?/node-?")}


def await_keepers(store: Folder, place: str, count: int) -> None:
    eventually(lambda: sum(place.encode() in each for each in keepers_in(store)) == count)


def await_new_cut(cluster: Cluster, store: Folder) -> None:
    """A group that was down for long needs a client's word for the time."""
    eventually(lambda: cluster("at", "now"))
    await_cut(cluster, store, now())


def await_takeover(cluster: Cluster, store: Folder) -> None:
    """With nobody to vouch for it, it first waits for a lull."""
    folder = f"{cluster.dir.name}/node-".encode()
    eventually(lambda: any(folder in each for each in keepers_in(store)))
    await_new_cut(cluster, store)


@pytest.mark.parametrize("where", [on_other_hosts, on_other_ports])
def test_a_copy_neither_deletes_nor_stores_anything(site: Site, where: Where) -> None:
    cluster = site.tiered(store := site.folder(), spares=1)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster, 0, 1, 2)
    await_cut(cluster, store, written.end)
    with copy_of(site, cluster, where) as copy:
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


@pytest.mark.parametrize("where", [on_other_hosts, on_other_ports])
def test_the_original_deletes_nothing_that_a_copy_has_evicted(site: Site, where: Where) -> None:
    cluster = site.tiered(store := site.folder())
    # With any less, the log is not rewritten.
    cluster("dataset", "create", "brief", "--retention", "61s", "--tier", store.url,
            "--local-retention", "0s")
    written = fill(cluster, dataset="brief")
    before = answers(cluster, written, "--dataset", "brief")
    await_eviction(cluster)
    with copy_of(site, cluster, where) as copy:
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


@pytest.mark.parametrize("where", [on_other_hosts, on_other_ports])
def test_a_copy_takes_the_originals_place_once_the_operator_says_so(
        site: Site, where: Where) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    with copy_of(site, cluster, where) as moved:
        eventually(lambda: "/keepers/ in the tier" in troubles(moved))
        remove(store, "*/keepers")
        await_takeover(moved, store)
        eventually(lambda: not troubles(moved))


@pytest.mark.parametrize("where", [on_other_hosts, on_other_ports])
def test_a_copy_is_known_though_the_tier_has_no_keepers_yet(site: Site, where: Where) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    with copy_of(site, cluster, where, has_keepers=False) as copy:
        cut = cut_of(cluster, store)
        eventually(lambda: save(copy, "relay"))
        eventually(lambda: "in the cuts of 'live': this node may be a copy" in troubles(copy))
        assert cut_of(cluster, store) == cut
        start_nodes(cluster, *cluster.nodes)
        await_takeover(cluster, store)


@pytest.mark.parametrize("where", [on_other_hosts, at_the_same_addresses])
def test_a_group_that_a_copy_has_added_does_not_stop_the_originals(
        site: Site, where: Where) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    new_class = "dataset", "set", "live", "--class", "slow", "--lateness", "100ms"
    with copy_of(site, cluster, where) as copy:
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


def test_an_image_of_the_disks_at_other_addresses_is_no_keeper(site: Site) -> None:
    """The folders themselves stand for the image, since it has their birth times."""
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    kill_nodes(cluster, *cluster.nodes)
    keepers, cut = keepers_in(store), cut_of(cluster, store)
    cluster.file.write_text(on_other_hosts(cluster))
    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: save(cluster, "relay"))
    eventually(lambda: "in the cuts of 'live': this node may be a copy" in troubles(cluster)
               or keepers_in(store) != keepers, PATIENCE_S)
    assert (keepers_in(store), cut_of(cluster, store)) == (keepers, cut)


def test_nodes_that_get_new_addresses_in_their_upgrade_need_no_operator(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    kill_nodes(cluster, *cluster.nodes)
    remove(store, "*/keepers")  # As under 0.7.0.
    cluster.file.write_text(on_other_hosts(cluster))
    start_nodes(cluster, *cluster.nodes)
    await_keepers(store, f"{cluster.network}.11:", 1)
    await_new_cut(cluster, store)


def test_the_directory_vouches_for_a_group_whose_folders_were_all_copied(site: Site) -> None:
    cluster = site.tiered(store := site.folder(), groups=2)
    await_cut(cluster, store, now())
    await_keepers(store, "node-", 6)
    nodes = [int(path.name[-1]) for path in store.path.glob("*/keepers/of-0/node-?")]
    kill_nodes(cluster, *nodes)
    for node in nodes:
        shutil.copytree(cluster.data_dir(node), site.path / f"new-{node}")
        shutil.rmtree(cluster.data_dir(node))
        cluster.data_dir(node).symlink_to(site.path / f"new-{node}")
    start_nodes(cluster, *nodes)
    await_new_cut(cluster, store)


def test_a_group_is_added_on_spares_after_the_other_nodes_have_moved(site: Site) -> None:
    cluster = site.tiered(store := site.folder(), spares=3)
    await_cut(cluster, store, now())
    for node in range(3):
        cluster.kill(node)
        old, new = (f"{cluster.network}.{machine}:" for machine in (node + 1, node + 21))
        cluster.file.write_text(cluster.file.read_text().replace(old, new))
        start_nodes(cluster, node)
        await_keepers(store, new, 1)
    eventually(lambda: cluster("at", "now"))
    cluster("rebalance", "--add-groups", 1)
    await_new_cut(cluster, store)


@known_bug("a clone is taken for a restart, and makes the cuts", fails_at="== keepers")
def test_a_clone_with_the_same_addresses_and_paths_is_no_keeper(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_keepers(store, "node-", 3)
    kill_nodes(cluster, *cluster.nodes)
    shutil.copytree(cluster.dir.rename(site.path / "original"), cluster.dir)
    keepers = keepers_in(store)
    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: keepers_in(store) != keepers or "may be a copy" in cluster.log(0))
    assert keepers_in(store) == keepers


@known_bug("it is taken for a copy, and waits for the operator", fails_at="not in troubles")
def test_nodes_that_all_get_new_disks_in_their_upgrade_need_no_operator(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    with copy_of(site, cluster, at_the_same_addresses, has_keepers=False) as moved:
        cut = cut_of(cluster, store)
        eventually(lambda: save(moved, "relay"))
        eventually(lambda: "may be a copy" in troubles(moved) or cut_of(cluster, store) != cut)
        assert "may be a copy" not in troubles(moved)
