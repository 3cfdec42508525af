"""Disk, memory and a group's config grow only with what is stored."""

import time
import contextlib
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, eventually
from nodes import memory_mb
from usage import load, records_stored, save, within


def test_closed_streams_are_forgotten_in_a_group_that_only_scripts_write(trio: Cluster) -> None:
    def run_scripts(sensor: str) -> None:
        for _ in range(80):
            save(trio, sensor)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(run_scripts, "abcdef"))

    vote = trio.data_dir(0) / "group-0" / "vote"
    within(5, lambda: vote.stat().st_size <= 20_000)
    assert vote.stat().st_size <= 20_000


def test_many_slow_sensors_do_not_swell_the_index(trio: Cluster) -> None:
    def sizes() -> list[int]:
        files = (trio.data_dir(0) / "group-0" / "history").glob("?" * 16)
        with contextlib.suppress(FileNotFoundError):  # A larger index has taken its place.
            return [file.stat().st_size for file in files]
        return sizes()

    writer = load(trio, 50_000, 4)
    eventually(lambda: len(sizes()) >= 5, 600)  # Four such blocks have an index.
    writer.kill()
    time.sleep(3)

    stored = sum(eventually(sizes))
    assert stored <= 32 * records_stored(trio, "now-1s")
    assert max(memory_mb(trio.pid(node)) for node in trio.nodes) <= 1000
