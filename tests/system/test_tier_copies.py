"""A copy of a cluster's disks has the original's identity, and must not harm their tier."""

import shutil

from harness import Cluster, Program, eventually
from nodes import kill_nodes, settle, start_nodes
from object_stores import Folder
from test_tier_cuts import remove
from test_tier_restore import restore
from tiers import (Site, answers, await_cut, await_eviction, branch_of, confirm, fill, listing,
                   metric, site, troubles)
from usage import EXPIRED, digests, now, picture, save

__all__ = ["site"]

USAGE = 2


def await_new_cut(cluster: Cluster, store: Folder) -> None:
    """A group that was down for long needs a client's word for the time."""
    eventually(lambda: cluster("at", "now"))
    await_cut(cluster, store, now())


def value_at(cluster: Cluster, stamp: str, dataset: str) -> float:
    [relay] = picture(cluster, stamp, "--dataset", dataset, "--sensors", "relay")
    return float(relay["values"]["v"])


def test_a_clone_with_the_same_addresses_and_paths_takes_nothing_from_its_original(
        site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster)
    await_cut(cluster, store, written.end)
    kill_nodes(cluster, *cluster.nodes)
    shutil.copytree(original := cluster.dir.rename(site.path / "original"), cluster.dir)
    objects = set(store.path.glob("*/group-0/[hs]*/**/*"))

    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: cluster("dataset", "set", "live", "--retention", "1s", "--yes"))
    await_cut(cluster, store, eventually(lambda: save(cluster, "relay", -1)))
    eventually(lambda: digests(cluster, written.end) == [EXPIRED] * 3)
    refused = cluster("restore", "--from", store.url, "--dataset", "live", "--as", "x",
                      expect=USAGE)
    assert "2 branches" in refused.stderr
    cluster("dataset", "drop", "live", "--yes")
    cluster("dataset", "create", "live")  # `status` goes by it.
    eventually(lambda: "--dropped" in troubles(cluster))
    assert objects <= set(store.path.glob("*/group-0/[hs]*/**/*"))
    kill_nodes(cluster, *cluster.nodes)

    shutil.rmtree(cluster.dir)
    original.rename(cluster.dir)
    start_nodes(cluster, *cluster.nodes)
    await_cut(cluster, store, stamp := eventually(lambda: save(cluster, "relay", 1)))
    assert answers(cluster, written) == before
    confirm(cluster)
    restore(cluster, store, "--dataset", "live", "--as", "back")
    assert value_at(cluster, stamp, "back") == 1
    assert answers(cluster, written, "--dataset", "back") == before


def test_a_copy_and_its_original_each_have_their_own_cuts(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    kill_nodes(cluster, *cluster.nodes)
    copy = Cluster(shutil.copytree(cluster.dir, site.path / "copy"))
    copy.file.write_text(cluster.file.read_text().replace(":74", ":76"))
    try:
        for each in copy, cluster:
            start_nodes(each, *cluster.nodes)
            # Each adds a group, and the two get one id.
            eventually(lambda: each("dataset", "set", "live", "--class", "slow",
                                    "--lateness", "100ms"))
        eventually(lambda: save(copy, "relay", -1))
        await_cut(cluster, store, stamp := eventually(lambda: save(cluster, "relay", 1)), 2)
        for name, each, value in ("copied", copy, -1), ("real", cluster, 1):
            restore(cluster, store, "--dataset", branch_of(each), "--as", name)
            assert value_at(cluster, stamp, name) == value
    finally:
        Program.close(copy)


def test_nodes_that_all_move_upload_at_once_though_the_tier_has_no_keepers(site: Site) -> None:
    """Release 0.7.0 left no keepers, and no marks of branches."""
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    kill_nodes(cluster, *cluster.nodes)
    for folder in "*/keepers", "*/branches":
        remove(store, folder)
    shutil.copytree(cluster.dir.rename(site.path / "old-disks"), cluster.dir)
    cluster.file.write_text(cluster.file.read_text().replace(":74", ":76"))
    start_nodes(cluster, *cluster.nodes)
    await_new_cut(cluster, store)
    old, new = (each["name"] for each in listing(cluster, store)["datasets"])
    assert (old[-2:], new) == (".0", branch_of(cluster))
    for label in "live", new[:-2], f"{new}x":
        cluster("backup", "--confirm", store.url, "--dataset", label, expect=USAGE)
    assert any(metric(cluster, node, "tier_unconfirmed_datasets") for node in cluster.nodes)
    confirm(cluster)
    eventually(lambda: [each["name"] for each in listing(cluster, store)["earlier"]] == [old])
    assert [each["name"] for each in listing(cluster, store)["datasets"]] == ["live"]


def test_nodes_that_restart_or_move_while_another_runs_need_no_operator(site: Site) -> None:
    cluster = site.tiered(store := site.folder(), groups=2)
    await_cut(cluster, store, now())
    for group in 0, 1:
        notes = {int(path.name[-1]): path
                 for path in store.path.glob(f"*/keepers/of-{group}/node-?")}
        before = {node: path.read_bytes() for node, path in notes.items()}
        assert len(notes) == 3
        kill_nodes(cluster, *notes)
        for node in notes if group == 0 else ():  # They also get new folders.
            shutil.copytree(cluster.data_dir(node), moved := site.path / f"new-{node}")
            shutil.rmtree(cluster.data_dir(node))
            cluster.data_dir(node).symlink_to(moved)
        start_nodes(cluster, *notes)
        eventually(lambda: all(notes[node].read_bytes() != before[node] for node in notes))
        settle(cluster)
    await_new_cut(cluster, store)
    assert not list(store.path.glob("*/branch-*"))
