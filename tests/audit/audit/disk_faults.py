"""What may become of a stopped node's disk."""

import contextlib
import shutil
import time
from pathlib import Path

from .jobs import wait_for
from .scene import Scene


def empty(disk: Path) -> None:
    for entry in disk.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


def _copy_of(scene: Scene, node: str) -> Path:
    return scene.site.folder / f"{node}.backup"


def copy_disk(scene: Scene, node: str) -> None:
    """Only once for each node, so that the copy grows ever older."""
    if not _copy_of(scene, node).exists():
        with scene.site.stopped(node) as disk:
            shutil.copytree(disk, _copy_of(scene, node))
        time.sleep(1)


def put_back(scene: Scene, node: str, disk: Path) -> None:
    def is_copied() -> bool:
        with contextlib.suppress(shutil.Error):  # Another fault may have filled the disk.
            shutil.copytree(_copy_of(scene, node), disk, dirs_exist_ok=True)
            return True
        return False

    empty(disk)
    wait_for(scene.record, "room for the old copy", is_copied)
