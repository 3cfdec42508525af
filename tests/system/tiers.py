"""Clusters with a tier, and histories that are long enough to reach it."""

import contextlib
import hashlib
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pytest
from disks import small_disks
from harness import Cluster, eventually
from nodes import page
from object_stores import Folder, S3Server, Store
from python_package import freezeframe
from test_spreading import Machines
from usage import SECOND, nanos, now

SENSORS = [f"wave-{number}" for number in range(8)]
ROW_BYTES = 4096
AnyStore = TypeVar("AnyStore", bound=Folder | S3Server)


class Site:
    """Makes stores and clusters, and ends them with the test."""

    def __init__(self, path: Path, stack: contextlib.ExitStack) -> None:
        self.path = path
        self._stack = stack
        self._clusters = 0

    def own(self, store: AnyStore) -> AnyStore:
        self._stack.callback(store.close)
        return store

    def folder(self, name: str = "tier") -> Folder:
        return Folder(self.path / name)

    def cluster(self, store: Store, groups: int = 1, spares: int = 0,
                disk_megabytes: int = 0) -> Machines:
        """Its nodes are on different hosts. It can reach the store, but has no tier yet."""
        self._clusters += 1
        cluster = Machines(self.path / f"cluster-{self._clusters}")
        if disk_megabytes:
            self._stack.enter_context(small_disks(
                {cluster.data_dir(node): disk_megabytes for node in range(3 * groups + spares)}))
        self._stack.callback(cluster.close)
        cluster.env.update(store.env)
        cluster.add([(host + 1, f"rack-{host % 3}") for host in range(3 * groups + spares)], spares)
        cluster("replace", "--after", "never")
        return cluster

    def tiered(self, store: Store, local: str = "0s", **shape: int) -> Machines:
        cluster = self.cluster(store, **shape)
        cluster("dataset", "set", "live", "--tier", store.url, "--local-retention", local)
        return cluster


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with contextlib.ExitStack() as stack:
        yield Site(tmp_path, stack)


@dataclass
class Written:
    start: str
    early: str  # It is in the first block.
    end: str


def fill(cluster: Cluster, megabytes: int = 48, dataset: str = "live") -> Written:
    """So much log, which makes small blocks, and a late record. A group keeps 24 MB as log."""
    random = np.random.default_rng()
    rows = (1 << 20) // ROW_BYTES
    start = now()
    with freezeframe.connect(cluster.file).writer(dataset=dataset) as writer:
        for sensor in SENSORS:
            writer.declare([sensor], {"v": "float64", "note": f"V{ROW_BYTES}"})
        for step in range(megabytes):
            values = {"v": random.normal(size=rows), "note": np.zeros(rows, f"V{ROW_BYTES}")}
            writer.append_many(SENSORS * (rows // len(SENSORS)), values)
            writer.flush()
            if step == 1:
                late = writer.append("slow", {"v": 7.0}, time=time.time_ns() - SECOND)
                with contextlib.suppress(freezeframe.Rejected):
                    writer.flush()
                assert late.status == "late"
                early = now()
    return Written(f"@{nanos(start) - 2 * SECOND}", early, now())


def answers(cluster: Cluster, written: Written, *more: object) -> list[str]:
    """A hash of each kind of read."""
    span = (written.start, written.end)
    late = ("--with-late", "--revision", written.end)
    reads: list[tuple[object, ...]] = [
        ("at", written.early), ("at", written.early, *late), ("digest", written.early),
        ("digest", written.end), ("range", *span, "--channels", "v"),
        ("range", *span, "--channels", "v", *late),
        ("range", written.start, written.early, "--sensors", SENSORS[3]),
        ("summary", *span, "--channels", "v", "--points", 7), ("events", *span, "--where", "v > 3"),
        ("late", *span)]
    outputs = [cluster(*read, *more, "--wait", "60s").stdout for read in reads]
    assert "slow" in outputs[1] and "slow" not in outputs[0]
    return [hashlib.sha256(output.encode()).hexdigest() for output in outputs]


def local_files(cluster: Cluster, *nodes: int) -> list[Path]:
    return [path for node in nodes or cluster.nodes
            for path in cluster.data_dir(node).glob("group-*/history/*")]


def local_blocks(cluster: Cluster, *nodes: int) -> list[Path]:
    """Those that `fill` makes. Its late log is smaller, and stays on the nodes."""
    with contextlib.suppress(FileNotFoundError):
        return [path for path in local_files(cluster, *nodes) if path.stat().st_size > 4000]
    return local_blocks(cluster, *nodes)


def metric(cluster: Cluster, node: int, name: str) -> float:
    """Summed over the node's groups."""
    lines = page(cluster, node, "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines
               if line.startswith(f"freezeframe_{name}{{"))


def await_eviction(cluster: Cluster, *nodes: int) -> None:
    eventually(lambda: not local_blocks(cluster, *nodes) and all(
        metric(cluster, node, "tier_evicted_bytes_total") for node in nodes or cluster.nodes))


def troubles(cluster: Cluster) -> str:
    status = cluster.json("status", "--json", "--all", expect=None)
    return "\n".join(line for line in status["warnings"] if "tier" in line)


def confirmation(cluster: Cluster) -> list[str]:
    """The arguments of the command that `status` asks for."""
    command = re.compile(r"`freezeframe (backup --confirm .*?)`")
    asked = eventually(lambda: command.findall(troubles(cluster)))
    return str(asked[0]).split()


def branch_of(cluster: Cluster) -> str:
    return confirmation(cluster)[4]


def confirm(cluster: Cluster) -> None:
    cluster(*confirmation(cluster))
    eventually(lambda: "--confirm" not in troubles(cluster))


def listing(cluster: Cluster, store: Store) -> Any:
    return cluster.json("backup", "--list", store.url, "--json")


def await_cut(cluster: Cluster, store: Store, instant: str, count: int = 1) -> None:
    """Until so many datasets can be restored up to the instant."""
    eventually(lambda: count == sum(nanos(each["at"]) >= nanos(instant)
                                    for each in listing(cluster, store)["datasets"]))
