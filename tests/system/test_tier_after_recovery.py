"""After a forced recovery, the tier follows the history that goes on."""

import shutil
import signal

import pytest
from harness import Cluster, Program, eventually
from nodes import kill_nodes, settle, start_nodes
from object_stores import Folder
from test_tier_restore import restore
from tiers import Site, answers, await_cut, await_eviction, confirm, fill, listing, site
from usage import EXPIRED, digests, now, picture, save

__all__ = ["site"]


def split_off(site: Site, cluster: Cluster, store: Folder) -> Cluster:
    """Nodes 0 and 1 go on, out of everyone's reach but the tier's. Their places are left empty."""
    kill_nodes(cluster, 2, 0, 1)
    away = Cluster(site.path / "away")
    away.dir.mkdir()
    away.file.write_text(cluster.file.read_text().replace(":74", ":76"))
    for node in 0, 1:
        shutil.move(cluster.data_dir(node), away.data_dir(node))
    shutil.copytree(cluster.data_dir(2), away.data_dir(2))
    start_nodes(away, 0, 1, 2)
    await_cut(away, store, eventually(lambda: save(away, "relay", -1)))
    away.kill(2)
    return away


@pytest.mark.parametrize("runs_on", [True, False])
def test_the_cuts_are_those_of_the_recovered_history(site: Site, runs_on: bool) -> None:
    cluster = site.cluster(store := site.folder())
    cluster("dataset", "set", "live", "--tier", store.url, "--retention", "2s", "--yes")
    await_cut(cluster, store, save(cluster, "relay", 0))
    away = split_off(site, cluster, store)
    try:
        if not runs_on:
            for _ in range(3):  # So that the tier lets go of what node 2 still keeps.
                await_cut(cluster, store, now())
            kill_nodes(away, 0, 1)
        start_nodes(cluster, 0, 1, 2)
        eventually(lambda: cluster("recover", "--trust-disks"))
        cluster("dataset", "set", "live", "--retention", "forever")
        settle(cluster)
        await_cut(cluster, store, stamp := save(cluster, "relay", 1), 2 if runs_on else 1)
        assert "branches" in cluster("restore", "--from", store.url, expect=2).stderr
        Program.close(away)
        confirm(cluster)
        restore(new := site.cluster(store), store)
        assert [each["values"]["v"] for each in picture(new, stamp)] == [1]
        eventually(lambda: listing(cluster, store)["earlier"])
    finally:
        Program.close(away)


def test_a_recovered_group_joins_the_branch_that_a_restart_begins(site: Site) -> None:
    cluster = site.cluster(store := site.folder(), groups=2)
    cluster("dataset", "set", "live", "--tier", store.url)
    await_cut(cluster, store, now())
    kill_nodes(cluster, 3, 4, 5)
    cluster.wipe(3)
    cluster.wipe(4)
    start_nodes(cluster, 3, 4, 5)
    eventually(lambda: cluster("recover", "--trust-disks"))
    await_cut(cluster, store, now())
    kill_nodes(cluster, *range(6))
    start_nodes(cluster, *range(6))
    await_cut(cluster, store, now())


@pytest.mark.parametrize("was_replaced", [True, False])
def test_a_span_that_comes_back_without_its_objects_has_expired(
        site: Site, was_replaced: bool) -> None:
    cluster = site.cluster(store := site.folder(), spares=1)
    cluster("dataset", "set", "live", "--tier", store.url, "--local-retention", "0s",
            "--retention", "61s", "--yes")  # With any less, the log is not rewritten.
    written = fill(cluster)
    await_eviction(cluster, 0, 1, 2)
    cluster.kill(2, signal.SIGTERM)
    shutil.copytree(cluster.data_dir(2), old_disk := site.path / "old-disk")
    cluster("replace", 2) if was_replaced else start_nodes(cluster, 2)
    eventually(lambda: not store.files(), 240)
    cluster("dataset", "set", "live", "--retention", "30d")
    cluster.wipe(2)
    old_disk.rename(cluster.data_dir(2))
    start_nodes(cluster, 2)
    await_cut(cluster, store, now(5))
    eventually(lambda: digests(cluster, written.early) == [EXPIRED] * 3)
    cluster("backup", "--to", site.path / "vault")


def test_a_span_that_comes_back_with_its_files_is_uploaded_again(site: Site) -> None:
    cluster = site.cluster(store := site.folder())
    cluster("dataset", "set", "live", "--tier", store.url, "--retention", "61s", "--yes")
    written = fill(cluster, 200)  # So that an index is among them.
    last = fill(cluster)  # A restarted node knows as final only the revisions beneath its log.
    before = answers(cluster, written)
    await_cut(cluster, store, last.end)
    cluster.kill(2, signal.SIGTERM)
    shutil.copytree(cluster.data_dir(2), old_disk := site.path / "old-disk")
    start_nodes(cluster, 2)
    eventually(lambda: not store.files(), 240)
    kill_nodes(cluster, 0, 1, 2)
    for node in 0, 1, 2:
        cluster.wipe(node)
    old_disk.rename(cluster.data_dir(2))
    unknown = now()
    start_nodes(cluster, 0, 1, 2)
    eventually(lambda: cluster("recover", "--trust-disks"))
    cluster("dataset", "set", "live", "--retention", "forever")
    for _ in range(2):
        await_cut(cluster, store, eventually(lambda: save(cluster, "relay")))
    confirm(cluster)
    cluster.close()
    restore(new := site.cluster(store), store)
    assert answers(new, written) == before
    assert "a forced recovery gave up" in new("at", unknown, expect=4).stderr
