"""A restore takes nothing from the cluster that it fills, and changes no answer that was final."""

import shutil
import time
from pathlib import Path

import pytest
from clocks import HOUR, Clock, own_clock
from harness import PATIENCE_S, Cluster, eventually
from nodes import start_nodes
from object_stores import Folder, MakeStore, Minio
from test_backup_earlier_copies import await_expiry, make_archive, names, vault
from tiers import Site, await_cut, listing, site
from usage import (SECOND, MakeCluster, archived, nanos, now, picture, record, rows, save, verdict,
                   within, write)

__all__ = ["site", "vault"]


def test_records_that_are_saved_as_a_restore_begins_are_kept(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    save(trio, "old")
    trio("backup", "--to", vault)
    new = make_cluster(groups=1, spares=1)
    new("dataset", "create", "west")
    write(new, record("other"), args=("--dataset", "west"))
    with new.paused(3):  # The command waits for the spare, after it has looked at `live`.
        restore = new.spawn("restore", "--from", vault, "--dataset", "live")
        time.sleep(0.15)
        saved = verdict(new, record("relay")) == "saved"
        assert restore.wait(PATIENCE_S) in (0, 8)
    assert "relay" in [each["sensor"] for each in rows(new, "range", "@1", now())] or not saved


@pytest.mark.parametrize("chosen", ["", "a", "ab"])
def test_a_restore_leaves_the_datasets_that_it_does_not_bring(
        trio: Cluster, make_cluster: MakeCluster, vault: Path, chosen: str) -> None:
    trio("dataset", "create", "west")
    trio("dataset", "drop", "west", "--yes")
    for name in "ab":
        make_archive(trio, name, 1, 2)
    trio("backup", "--to", vault)
    new = make_cluster(groups=1)
    new("dataset", "create", "west", "--retention", "90d")
    command = ["restore", "--from", vault, *(f"--dataset={name}" for name in chosen)]
    (vault / "group-2").rename(vault / "away")
    new(*command, expect=7)
    (vault / "away").rename(vault / "group-2")
    new(*command)
    assert names(new) == [*(chosen or "ab"), "live", "west"]
    assert archived(new, "a") == archived(trio, "a")
    assert verdict(new, record("relay"), "--dataset", "west") == "saved"


def test_the_lost_span_does_not_go_by_the_clock_of_the_command(site: Site) -> None:
    store = site.folder()
    old = site.tiered(store)
    await_cut(old, store, save(old, "breaker", 0))
    opened = save(old, "breaker", 1)
    before = old("at", opened, "--wait", "60s").stdout
    old.close()

    new = site.cluster(store)
    new("restore", "--from", store.url, env=Clock(site.path, -HOUR).env)
    after = new("at", opened, "--wait", "60s", expect=None)
    assert after.stdout == before or "lost" in after.stderr
    assert verdict(new, record("breaker", 2)) == "saved"
    refused = new("restore", "--from", store.url, "--dataset", "live", "--as", "copy",
                  env=Clock(site.path, HOUR).env, expect=8)
    assert "clock" in refused.stderr and names(new) == ["live"]


@pytest.mark.parametrize("make_store, error_s", [(Folder, -8), (Folder, HOUR), (Minio, 600)])
def test_the_tiers_clock_shows_that_all_the_others_are_wrong(
        site: Site, make_store: MakeStore, error_s: int) -> None:
    old = site.tiered(store := site.own(make_store(site.path / "store")))
    await_cut(old, store, save(old, "breaker", 0))
    with store.down():
        time.sleep(9 if error_s < 0 else 0)
        opened = save(old, "breaker", 1)
        old("at", opened, "--wait", "60s")
        old.close()

    store.env.update(Clock(site.path, error_s).env)
    new = site.cluster(store)
    done = new("restore", "--from", store.url, expect=0 if error_s < 0 else 8)
    if error_s < 0:
        assert "lost" in new("at", opened, "--wait", "60s", expect=None).stderr
    else:
        assert "the tier's says" in done.stderr


def test_a_step_of_the_nodes_clocks_does_not_make_the_future_lost(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    clocks = [own_clock(cluster, node) for node in (0, 1)]
    await_cut(cluster, store, save(cluster, "relay"))
    for clock in clocks:
        clock.set(HOUR)
    time.sleep(3)
    done = cluster("restore", "--from", store.url, "--dataset", "live", "--as", "copy", expect=None)
    assert done.returncode == 0 or "stepped ahead" in done.stderr
    for dataset in cluster.json("dataset", "list", "--json")["datasets"]:
        assert all(nanos(span["through"]) < nanos(now(60)) for span in dataset["lost"])


def test_changes_that_are_made_during_a_backup_are_not_half_restored(
        trio: Cluster, make_cluster: MakeCluster, vault: Path) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "100ms")
    trio("dataset", "set", "live", "--rollup", "1s", "--retention", "1s", "--yes")
    trio("dataset", "create", "west", "--lateness", "5s")  # The backup waits for this one.
    time.sleep(1)
    start = int(time.time())
    write(trio, record("door"), record("relay"))
    summary = ("summary", f"@{start * 10**9}", f"@{int(time.time() + 1) * 10**9}", "--points", 1,
               "--sensors", "relay", "--wait", "60s")
    totals = trio(*summary).stdout
    # With this step, records outlive their retention by up to a minute.
    eventually(lambda: trio("at", summary[2], "--sensors", "relay", expect=4), PATIENCE_S)
    assert trio(*summary).stdout == totals
    backup = trio.spawn("backup", "--to", vault)
    eventually((vault / "group-2").exists)
    trio("sensors", "door", "--move-to-class", "slow")
    trio("dataset", "set", "live", "--rollup", "none", "--yes")
    assert backup.wait(PATIENCE_S) == 0

    new = make_cluster(groups=1)
    new("restore", "--from", vault)
    is_slow = "door" in new("sensors", "--class", "slow", expect=None).stdout
    quick = [each["sensor"] for each in picture(new, now(2), "--class", "default")]
    assert ("door" in quick) != is_slow
    assert new(*summary).stdout == totals


def test_restored_rollups_do_not_expire(trio: Cluster, vault: Path) -> None:
    trio("dataset", "set", "live", "--rollup", "10ms", "--rollup-retention", "8s", "--retention",
         "1s", "--yes")
    time.sleep(1)
    start = nanos(save(trio, "relay")) // SECOND * SECOND
    await_expiry(trio, f"@{start + SECOND}")
    trio("backup", "--to", vault)
    trio("restore", "--from", vault, "--dataset", "live", "--as", "copy")
    summary = "summary", f"@{start}", f"@{start + SECOND}", "--points", 1, "--dataset", "copy"
    assert not within(15, lambda: trio(*summary, expect=4))
    trio(*summary)
    trio("hold", "drop", 1, "--dataset", "copy")
    eventually(lambda: trio(*summary, expect=4))


def test_a_restore_takes_no_id_of_a_group_that_the_directory_has_lost(
        make_cluster: MakeCluster, vault: Path, tmp_path: Path) -> None:
    cluster = make_cluster(groups=1, spares=3)
    save(cluster, "relay")
    cluster("backup", "--to", vault)
    cluster.down()
    for node in range(3):
        shutil.copytree(cluster.data_dir(node) / "directory", tmp_path / str(node))
    cluster.up()
    cluster("rebalance", "--add-groups", 1)
    cluster.down()
    for node in range(3):
        shutil.rmtree(cluster.data_dir(node) / "directory")
        shutil.move(tmp_path / str(node), cluster.data_dir(node) / "directory")
    start_nodes(cluster, 0, 1, 2)
    eventually(lambda: cluster("at", "now", "--sensors", "relay"))
    cluster("restore", "--from", vault, "--dataset", "live", "--as", "copy")
    assert 1 not in cluster.json("dataset", "list", "--json")["datasets"][0]["groups"]


def heir_of_a_lost_cluster(site: Site, store: Folder) -> tuple[Cluster, str]:
    """With the stamp of a record that only it has saved."""
    old = site.tiered(store)
    await_cut(old, store, save(old, "relay", 1))
    old.close()
    new = site.cluster(store)
    new("restore", "--from", store.url)
    await_cut(new, store, stamp := save(new, "relay", 2))
    return new, stamp


def test_a_dropped_dataset_does_not_give_way_to_an_old_drill(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, save(cluster, "relay", 1))
    (drill := site.cluster(store))("restore", "--from", store.url)
    await_cut(drill, store, now(), 2)
    assert "late log" in drill("late").stderr and not drill("late", now(), now()).stderr
    drill.close()
    await_cut(cluster, store, save(cluster, "relay", 2))
    cluster("dataset", "drop", "live", "--yes")
    eventually(lambda: listing(cluster, store)["earlier"])
    assert "live@" in cluster("restore", "--from", store.url, "--dataset", "live", expect=2).stderr


def test_an_ancestor_is_not_taken_for_a_dataset_whose_cuts_are_lost(site: Site) -> None:
    heir, _ = heir_of_a_lost_cluster(site, store := site.folder())
    own, source = heir.json("dataset", "list", "--json")["datasets"][0]["tier_folders"]
    heir.close()
    new = site.cluster(store)
    for version in (store.path / own / "cuts").iterdir():
        version.write_bytes(bytes(100))
    new("restore", "--from", store.url, "--dataset", "live", expect=7)
    shutil.rmtree(store.path / own / "cuts")
    new("restore", "--from", store.url, expect=7)
    new("restore", "--from", store.url, "--dataset", f"live@{source.strip('/')}")


def test_a_dataset_that_was_dropped_comes_before_its_dead_ancestor(site: Site) -> None:
    new, stamp = heir_of_a_lost_cluster(site, store := site.folder())
    new("dataset", "drop", "live", "--yes")
    eventually(lambda: listing(new, store)["earlier"])
    new("restore", "--from", store.url, "--dataset", "live")
    assert [each["values"]["v"] for each in picture(new, stamp)] == [2]


def test_a_trial_that_was_dropped_does_not_hide_what_its_original_held(site: Site) -> None:
    old = site.tiered(store := site.folder())
    stamp = save(old, "relay", 1)
    old("hold", "add", "now-1m", "now", "--why", "a fault")
    old("dataset", "set", "live", "--retention", "1h", "--yes")
    await_cut(old, store, now())
    [original] = old.json("dataset", "list", "--json")["datasets"][0]["tier_folders"]
    old.close()
    new = site.cluster(store)
    new("restore", "--from", store.url)
    for hold in new.json("hold", "list", "--json")["holds"]:
        new("hold", "drop", hold["id"])
    await_cut(new, store, now())
    new("dataset", "drop", "live", "--yes")
    eventually(lambda: len(listing(new, store)["datasets"]) == 1)
    assert "live@" in new("restore", "--from", store.url, expect=2).stderr
    new("restore", "--from", store.url, "--dataset", f"live@{original.strip('/')}")
    assert "a fault" in new("hold", "list").stdout and picture(new, stamp)
