"""Wall clocks that a test can set wrong."""

import os
import tempfile
from pathlib import Path

import pytest
from harness import Cluster
from nodes import settle, start_nodes

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
HOUR = 3600
DAY = 24 * HOUR


class Clock:
    """The wall clock of the processes that are given its `env`. They follow within two seconds."""

    def __init__(self, folder: Path, error_s: int = 0) -> None:
        if not FAKETIME:
            pytest.skip("needs libfaketime")
        handle, name = tempfile.mkstemp(".clock", dir=folder)
        os.close(handle)
        self._file = Path(name)
        self.set(error_s)
        self.env = {
            "LD_PRELOAD": str(FAKETIME), "FAKETIME_TIMESTAMP_FILE": name, "NO_FAKE_STAT": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1", "FAKETIME_CACHE_DURATION": "1",
            "ASAN_OPTIONS": "verify_asan_link_order=0"}

    def set(self, error_s: float) -> None:
        draft = self._file.with_suffix(".new")
        draft.write_text(f"{error_s:+}\n")
        draft.replace(self._file)


def own_clock(cluster: Cluster, node: int) -> Clock:
    """Restarts the node with a clock of its own, which is right until it is set."""
    clock = Clock(cluster.dir)
    cluster.kill(node)
    start_nodes(cluster, node, env=clock.env)
    settle(cluster)
    return clock


def forget_the_time(cluster: Cluster, *nodes: int) -> None:
    """As a reboot does to stopped nodes: all of them, unless some are named."""
    for node in nodes or cluster.nodes:
        for file in cluster.data_dir(node).glob("group-*/ceiling"):
            file.unlink()
