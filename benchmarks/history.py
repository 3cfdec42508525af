#!/usr/bin/python3
"""Times reads of blocks on a running cluster, and checks their answers.

Each group has 400 sensors at 1,000 records a second. It needs `make benchmarks`.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))

from bits_per_value import await_blocks  # noqa: E402
from harness import PROGRAM, Cluster  # noqa: E402
from python_package import freezeframe  # noqa: E402
from tiers import Site  # noqa: E402

START = 10**18
MS = 10**6
Reads = dict[str, Callable[[], object]]


class Data:
    def __init__(self, groups: int, seconds: int, channels: int) -> None:
        self.sensors, self.steps = 400 * groups, 1000 * seconds
        self.channels = [f"c{number}" for number in range(channels)]
        self.records = self.sensors * self.steps
        self.end = START + self.steps * MS

    def pieces(self) -> Iterator[Any]:
        random = np.random.default_rng(1)
        types = [("sensor", "<u4"), ("time", "<i8"), *((name, "<f4") for name in self.channels)]
        for first in range(1, self.steps, 50):
            rows = np.zeros(50 * self.sensors, types)
            rows["sensor"] = np.tile(np.arange(self.sensors), 50)
            rows["time"] = START + np.arange(first, first + 50).repeat(self.sensors) * MS
            for name in self.channels:
                rows[name] = 500 + rows["sensor"] % 97 + random.random(len(rows), np.float32)
            yield rows

    def any_instant(self) -> int:
        return int(np.random.default_rng().integers(START + MS, self.end))


def cpu_seconds(pids: list[int]) -> float:
    return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)  # As clock_getcpuclockid.


def bytes_read(pids: list[int]) -> int:
    return sum(int(Path(f"/proc/{pid}/io").read_text().split()[9]) for pid in pids)


def measure(reads: Reads, data: Data, pids: list[int], files: list[Path], repeats: int) -> None:
    for name, read in reads.items():
        runs = []
        for _ in range(repeats + 1):
            for path in files if "cold" in name else []:
                with path.open() as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            before = [bytes_read(pids), cpu_seconds(pids), time.process_time(), time.monotonic()]
            read()
            ended, own = time.monotonic(), time.process_time()
            runs.append(np.subtract([bytes_read(pids), cpu_seconds(pids), own, ended], before))
        disk, server, reader, wall = np.median(runs[1:], axis=0)
        cost = (f"{disk / 1e6:.1f} MB read; {server * 1e3:.1f} ms of CPU in the servers"
                if "picture" in name else
                f"{data.records / wall / 1e6:.0f} M records/s; ns of CPU a record: servers "
                f"{server / data.records * 1e9:.1f}, reader {reader / data.records * 1e9:.1f}")
        print(f"  {name:22} {wall * 1e3:7.1f} ms, {cost}", flush=True)


def require(found: object, wanted: object) -> None:
    assert found == wanted, (found, wanted)


def time_freezeframe(cluster: Cluster, data: Data, repeats: int) -> None:
    cluster("dataset", "create", "past", "--archive", "--groups", data.sensors // 400)
    store = freezeframe.connect(cluster.file)
    names = [f"s{number}" for number in range(data.sensors)]
    total = 0.0  # Of the last channel. It is exact, so the order does not matter.
    one = data.channels[-1]
    with store.writer(dataset="past") as writer:
        writer.declare(names, dict.fromkeys(data.channels, "float32"), rate=1000)
        for rows in data.pieces():
            writer.append_many(names * 50, {name: rows[name] for name in data.channels},
                               time=rows["time"])
            total += rows[one].sum(dtype=float)
    cluster("dataset", "finish", "past")
    pids = [cluster.pid(node) for node in cluster.nodes]
    for node in cluster.nodes:
        for group in cluster.data_dir(node).glob("group-[0-9]*"):
            if int(group.name[6:]) >= data.sensors // 400:
                await_blocks(group)
    files = [path for node in cluster.nodes for path in cluster.data_dir(node).glob("*/history/*")]
    size = sum(path.stat().st_size for path in files) / 3
    print(f"freezeframe: {size / data.records:.1f} bytes a record")

    def scan(use: Callable[[Any], Any], **more: Any) -> float:
        parts: list[float] = []
        store.range(START, data.end, dataset="past", **more).for_each_chunk(
            lambda chunk: parts.append(use(chunk)))
        return sum(parts)

    def summed(**more: Any) -> int:
        table = store.summary(START, data.end, points=100, dataset="past", **more)
        return int(table["count"].sum())

    for channels in None, one:
        require(scan(lambda chunk: chunk[one].sum(dtype=float), channels=channels), total)
    measure({
        "cold picture":
            lambda: require(len(store.at(data.any_instant(), dataset="past")), data.sensors),
        "range": lambda: require(scan(len), data.records),
        "range, one channel": lambda: require(scan(len, channels=one), data.records),
        "summary": lambda: require(summed(), data.records * len(data.channels)),
        "summary, one channel": lambda: require(summed(channels=one), data.records),
    }, data, pids, files, repeats)
    time_without_python(cluster, data, repeats)


def time_without_python(cluster: Cluster, data: Data, repeats: int) -> None:
    def into_cpp(*channels: str) -> float:
        seconds, records = subprocess.check_output(
            [PROGRAM.parent / "range-bench", cluster.file, "past", *channels]).split()
        require(int(records), data.records)
        return float(seconds)

    def into_arrow() -> float:
        began = time.monotonic()
        note = subprocess.run(
            [PROGRAM, "range", f"@{START}", f"@{data.end}", "--cluster", cluster.file,
             "--dataset", "past", "--format", "arrow"],
            check=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE).stderr
        require(int(note.split()[0]), data.records)
        return time.monotonic() - began

    reads: dict[str, Callable[[], float]] = {
        "range into C++": into_cpp, "the same, one channel": lambda: into_cpp(data.channels[-1]),
        "range as Arrow": into_arrow}
    for name, read in reads.items():
        rates = ", ".join(f"{data.records / read() / 1e6:.0f}" for _ in range(repeats))
        print(f"  {name:22} {rates} M records/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("groups", 1), ("seconds", 20), ("channels", 6), ("repeats", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    data = Data(options.groups, options.seconds, options.channels)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        site = Site(Path(folder), stack)
        time_freezeframe(site.cluster(site.folder(), options.groups), data, options.repeats)
        with contextlib.redirect_stdout(None):  # The nodes' logs.
            stack.close()


if __name__ == "__main__":
    main()
