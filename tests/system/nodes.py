"""Stops, starts and watches the nodes of a cluster, several at a time."""

import contextlib
import http.client
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from harness import PATIENCE_S, Cluster, eventually


def start_nodes(cluster: Cluster, *nodes: int, env: Mapping[str, str] | None = None) -> None:
    """Unlike `up`, it starts only these, and does not wait for the cluster to be well."""
    for node in nodes:
        with open(cluster.dir / f"node-{node}.log", "a") as log:
            cluster.spawn("node", "--id", node, "--dir", cluster.data_dir(node), stdout=log,
                          stderr=log, env={**cluster.env, **(env or {})})


def kill_nodes(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.kill(node)


@contextlib.contextmanager
def paused(cluster: Cluster, *nodes: int) -> Iterator[None]:
    """All of them, unless some are named."""
    with contextlib.ExitStack() as stack:
        for node in nodes or cluster.nodes:
            stack.enter_context(cluster.paused(node))
        yield


@contextlib.contextmanager
def dead(cluster: Cluster, *nodes: int) -> Iterator[None]:
    """All of them, unless some are named."""
    kill_nodes(cluster, *(nodes or cluster.nodes))
    yield
    start_nodes(cluster, *(nodes or cluster.nodes))


def start_again_with_nothing(cluster: Cluster) -> None:
    """As `local up` advises once the directory is lost."""
    for node in cluster.nodes:
        if cluster.data_dir(node).exists():
            cluster.wipe(node)
    (cluster.dir / "cluster.created").unlink()
    cluster.up()


def page(cluster: Cluster, node: int, path: str) -> tuple[int, str]:
    with contextlib.closing(
            http.client.HTTPConnection(*cluster.address(node), timeout=PATIENCE_S)) as connection:
        connection.request("GET", path)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()


def healthy(cluster: Cluster, node: int) -> bool:
    try:
        return page(cluster, node, "/healthz")[0] == 200
    except ConnectionError:
        return False


def settle(cluster: Cluster, *nodes: int) -> None:
    """Waits until they are well: all of them, unless some are named."""
    eventually(lambda: all(healthy(cluster, node) for node in nodes or cluster.nodes))


def status(cluster: Cluster) -> Any:
    return cluster.json("status", "--json", "--all")


def state_of(cluster: Cluster, node: int) -> str:
    return str(next(each["state"] for each in status(cluster)["nodes"] if each["id"] == node))


def held_by(cluster: Cluster) -> str:
    """The kind of thing that holds the frontier back, if any does."""
    return str((status(cluster)["held_by"] or {}).get("kind", ""))


def memory_mb(pid: int, measure: str = "VmHWM") -> int:
    """Its peak, unless another measure is named."""
    fields = dict(line.split(":", 1)
                  for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields[measure].split()[0]) >> 10
