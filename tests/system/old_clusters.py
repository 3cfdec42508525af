"""Starts the stopped clusters in old_data/."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster

OLD_DATA = Path(__file__).parent / "old_data"


@contextlib.contextmanager
def unpacked(archive: Path, scratch: Path) -> Iterator[Cluster]:
    shutil.unpack_archive(archive, folder := scratch / "old")
    with contextlib.closing(Cluster(folder, groups=len(list(folder.glob("node-*/"))) // 3)) as old:
        old.file.write_text(old.file.read_text().replace("127.0.0.1", old.host))
        old.up()
        yield old
