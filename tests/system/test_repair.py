"""Damage that the scrubber finds is mended, or stays named."""

import time

from harness import Cluster
from nodes import dead, settle, status
from usage import load


def test_a_damaged_block_that_no_peer_has_is_mended_or_reported(trio: Cluster) -> None:
    with dead(trio, 0):  # It takes its first horizon later, so its first block is unlike theirs.
        trio("dataset", "set", "live", "--retention", "1h", "--yes")
        time.sleep(1)
    settle(trio)
    time.sleep(1)
    load(trio, 400, 1000, seconds=7).wait()

    with dead(trio, 0):
        own, *others = (sorted((trio.data_dir(node) / "group-0" / "history").iterdir())
                        for node in trio.nodes)
        shared = {file.name for files in others for file in files}
        block = next((file for file in own if file.name not in shared), own[0])
        with open(block, "r+b") as file:
            file.seek(1000)
            file.write(b"damage")
    time.sleep(20)  # It is found, and then must not be forgotten.

    named = "damaged" in str(status(trio)["warnings"])
    assert named or not block.exists() or b"damage" not in block.read_bytes()
