"""An earlier copy that has lost a file is mended, or is shown not to be whole."""

import os
import shutil
import struct
from pathlib import Path

import numpy as np
import pytest
from disks import fill, small_disks
from harness import Cluster
from python_package import freezeframe
from test_backup_earlier_copies import await_expiry, back_up, make_archive, values, vault
from usage import now, picture, place, record, rows, save, verdict, write

__all__ = ["vault"]


def file_with(vault: Path, value: float) -> Path:
    packed = struct.pack("<d", value)
    [file] = [each for each in vault.glob("group-0/*") if packed in each.read_bytes()]
    return file


def restore_last_copy(cluster: Cluster, vault: Path) -> None:
    copy = back_up(cluster, vault)["earlier"][-1]["copy"]
    cluster("restore", "--from", vault, "--dataset", "live", "--copy", copy, "--as", "past")


def test_a_file_that_the_cluster_still_has_is_mended_in_an_earlier_copy(
        trio: Cluster, vault: Path) -> None:
    held = now(), save(trio, "relay", 1)
    trio("hold", "add", *held, "--why", "a fault")
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    await_expiry(trio, now())
    trio("dataset", "set", "live", "--retention", "forever")
    recent = now(-0.5), save(trio, "relay", 1 / 3)
    back_up(trio, vault)
    file_with(vault, 1 / 3).unlink()
    trio("hold", "add", recent[0], now(1), "--why", "another")
    trio("hold", "drop", 1)
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    await_expiry(trio, held[1])
    restore_last_copy(trio, vault)
    assert values(rows(trio, "range", *held, "--dataset", "past")) == [1]


def test_what_is_left_of_a_copy_is_restored_and_the_rest_is_lost(
        trio: Cluster, vault: Path) -> None:
    first = save(trio, "relay", 1)
    back_up(trio, vault)
    second = save(trio, "relay", 1 / 3)
    back_up(trio, vault)
    sound = (file := file_with(vault, 1 / 3)).read_bytes()
    file.unlink()
    trio("dataset", "drop", "live", "--yes")
    restore_last_copy(trio, vault)
    assert values(rows(trio, "range", "@1", first, "--dataset", "past")) == [1]
    assert "lost" in trio("at", second, "--dataset", "past", expect=None).stderr
    assert "Copy 1 cannot be restored" in trio("backup", "--list", vault, expect=7).stderr
    assert len(back_up(trio, vault)["earlier"]) == 2
    file.write_bytes(sound)  # As from another copy of the folder.
    trio("backup", "--check", vault)


@pytest.mark.parametrize("megabytes", [0, 36])
def test_what_is_left_has_no_effect_without_its_cause(
        cluster: Cluster, vault: Path, megabytes: int) -> None:
    """With so much more in its group, the effect is beneath the base."""
    place(cluster, "relay", 0)
    place(cluster, "breaker", 1)
    save(cluster, "breaker", 0)
    back_up(cluster, vault)
    [cause] = write(cluster, record("relay", 1 / 3))
    save(cluster, "breaker", 7, causes=[cause["token"]])
    with freezeframe.connect(cluster.file).writer() as writer:
        writer.declare(["wave"], {"note": "V4096"})
        cluster("sensors", "wave", "--move-to", 1)
    with freezeframe.connect(cluster.file).writer() as writer:
        for _ in range(megabytes):
            writer.append_many("wave", {"note": np.zeros(256, "V4096")})
            writer.flush()
    back_up(cluster, vault)
    file_with(vault, 1 / 3).unlink()
    cluster("dataset", "drop", "live", "--yes")
    restore_last_copy(cluster, vault)
    assert values(picture(cluster, now(), "--dataset", "past")) == [0]
    assert verdict(cluster, record("breaker", 8), "--dataset", "past") == "saved"


def test_a_copy_outlives_the_loss_of_its_list_of_files(trio: Cluster, vault: Path) -> None:
    stamp = save(trio, "relay", 1 / 3)
    back_up(trio, vault)
    trio("dataset", "drop", "live", "--yes")
    back_up(trio, vault)
    twins = list(vault.glob("twins/*"))
    assert len(twins) == 2
    for twin in twins:
        (vault / "group-0" / twin.name).unlink()
    restore_last_copy(trio, vault)
    trio("backup", "--check", vault)
    assert values(rows(trio, "range", "@1", stamp, "--dataset", "past")) == [1 / 3]


def leave_an_earlier_copy(trio: Cluster, folder: Path) -> None:
    make_archive(trio, "event", 1, 2)
    back_up(trio, folder)
    trio("dataset", "drop", "event", "--yes")
    back_up(trio, folder)


def test_a_prune_frees_a_disk_that_is_quite_full(trio: Cluster, tmp_path: Path) -> None:
    with small_disks({(disk := tmp_path / "disk"): 8}):
        leave_an_earlier_copy(trio, disk / "vault")
        fill(disk, 0)
        trio("backup", "--prune", disk / "vault", "--copy", 1, "--yes")
        assert trio.json("backup", "--check", disk / "vault", "--json")["earlier"] == []
        assert (disk / "vault/manifest.twin").exists()


def test_a_prune_needs_no_room_beside_a_copy_by_hard_links(trio: Cluster, tmp_path: Path) -> None:
    with small_disks({(disk := tmp_path / "disk"): 8}):
        leave_an_earlier_copy(trio, disk / "vault")
        shutil.copytree(disk / "vault", disk / "linked", copy_function=os.link)
        fill(disk, 0)
        for folder in disk / "vault", disk / "linked":
            assert trio.json("backup", "--check", folder, "--json")["earlier"]
            trio("backup", "--prune", folder, "--copy", 1, "--yes")
            assert trio.json("backup", "--check", folder, "--json")["earlier"] == []
        assert shutil.disk_usage(disk).free > 0
