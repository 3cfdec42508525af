"""Damage that the scrubber finds is mended, or stays named."""

import time

from harness import Cluster, eventually
from nodes import dead, status
from usage import load


def test_a_damaged_block_that_no_peer_has_stays_named(trio: Cluster) -> None:
    folders = [trio.data_dir(node) / "group-0" / "history" for node in trio.nodes]

    def shared_blocks() -> set[str]:
        return set.intersection(*({file.name for file in each.glob("*")} for each in folders))

    writer = load(trio, 400, 1000)
    eventually(lambda: len(shared_blocks()) > 2, 180)
    name = min(shared_blocks(), key=lambda each: (folders[0] / each).stat().st_mtime_ns)
    writer.kill()

    with dead(trio, 0):
        for folder in folders[1:]:
            (folder / name).unlink()
        with open(folders[0] / name, "r+b") as file:
            file.seek(1000)
            file.write(b"damage")

    def is_named() -> bool:
        return any("node 0" in each and name in each for each in status(trio)["warnings"])

    eventually(is_named)
    time.sleep(8)  # It has tried a whole base from each replica by now.
    eventually(is_named, 20)
