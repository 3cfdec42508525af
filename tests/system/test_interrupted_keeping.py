"""A backup, a restore or a change of tier that cannot go through leaves things as they were."""

from pathlib import Path

import triggering
from disks import MB, fill
from harness import PATIENCE_S, Cluster, eventually
from slow_links import from_afar
from test_backup_earlier_copies import names, vault
from tiers import Site, site
from usage import MakeCluster, load, save

__all__ = ["site", "vault"]


def test_a_restore_that_does_not_fit_is_refused(make_cramped: MakeCluster, vault: Path) -> None:
    cluster = make_cramped({0: 300})
    load(cluster, 400, 1000, seconds=2).wait()
    cluster("backup", "--to", vault)
    fill(cluster.data_dir(0), leaving=129 * MB)
    done = cluster("restore", "--from", vault, "--dataset", "live", "--as", "copy", expect=8)
    assert "MB free" in done.stderr and names(cluster) == ["live"]


def test_a_restore_takes_its_name_again_if_another_entry_comes_between(
        trio: Cluster, vault: Path) -> None:
    save(trio, "relay")
    trio("backup", "--to", vault)
    trio("dataset", "create", "copy")
    with from_afar(trio, 0.6) as file:
        restore = trio.spawn("restore", "--from", vault, "--dataset", "live", "--as", "copy",
                             "--cluster", file)
        while "copy" in names(trio) and restore.poll() is None:
            pass
        trio("dataset", "create", "copy", expect=None)
        assert restore.wait(PATIENCE_S) == 0
    assert "relay" in trio("sensors", "--dataset", "copy").stdout


def test_a_prune_leaves_a_twin_that_can_stand_in(trio: Cluster, vault: Path) -> None:
    save(trio, "relay")
    trio("backup", "--to", vault)
    stale = (vault / "manifest.twin").read_bytes()
    save(trio, "breaker")
    trio("backup", "--to", vault)
    (vault / "manifest.twin").write_bytes(stale)
    trio("backup", "--prune", vault, "--older-than", "90d", "--yes")
    (vault / "manifest").unlink()
    trio("backup", "--check", vault)


def test_a_refused_change_of_tier_keeps_the_local_retention(site: Site) -> None:
    cluster = site.tiered(site.folder(), local="1h")
    save(cluster, "a", 0)
    triggering.add(cluster, before="10s")

    def local_retention() -> list[object]:
        [live] = cluster.json("dataset", "list", "--json")["datasets"]
        return [value for key, value in live.items() if key.startswith("local_retention")]

    before = eventually(local_retention)
    assert cluster("dataset", "set", "live", "--tier", site.folder("new").url, "--retention", "5s",
                   "--yes", expect=None).returncode != 0
    assert local_retention() == before
