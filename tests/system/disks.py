"""Small disks, and another program that fills them."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

import pytest

MB = 1 << 20
FILLER = ".filler"


@contextlib.contextmanager
def small_disks(megabytes: Mapping[Path, int]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for folder, size in megabytes.items():
            folder.mkdir(parents=True, exist_ok=True)
            mount = ["mount", "-t", "tmpfs", "-o", f"size={size}m", "small", str(folder)]
            if subprocess.run(mount).returncode != 0:
                pytest.skip("a small disk needs the right to mount")
            stack.callback(subprocess.check_call, ["umount", "--lazy", str(folder)])
        yield


def fill(folder: Path, leaving: int) -> None:
    with open(folder / FILLER, "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while shutil.disk_usage(folder).free > leaving:
            filler.write(bytes(MB))


def make_room(folder: Path) -> None:
    (folder / FILLER).unlink()
