"""A site where the end of a node or a gateway also cuts its power."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from .site import DISK_BYTES, Site, shell


class PoweredSite(Site):
    """Each disk is ext4 in an image file, which has only what the kernel has written out."""

    fills_disks = False

    def _make_disk(self, node: str) -> None:
        image = self.folder / f"{node}.image"
        shell(f"truncate -s {DISK_BYTES} {image}")
        shell(f"mkfs.ext4 -q -J size=16 -E lazy_journal_init=1 {image}")
        self._mount(node)

    def _mount(self, node: str) -> None:
        # Nothing is committed unasked, so an image stands still while it is copied.
        shell(f"mount -o loop,commit=600,noinit_itable {self.disk(node)}.image {self.disk(node)}")

    def kill(self, node: str) -> None:
        with self._locks[node]:
            super().kill(node)
            if node in self.nodes:
                self.cut_power(node)

    def cut_power(self, host: str) -> None:
        disk = self.disk(host)
        shell(f"cp --sparse=always {disk}.image {disk}.copy")
        shell(f"umount --lazy {disk}")
        Path(f"{disk}.copy").replace(f"{disk}.image")
        self._mount(host)
        self.forget_notes(host)

    @contextlib.contextmanager
    def stopped(self, node: str) -> Iterator[Path]:
        with super().stopped(node) as disk:
            yield disk
            shell(f"sync --file-system {disk}")  # Or the next cut would damage this disk anew.
