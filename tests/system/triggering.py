"""One trigger, named `high`, and what `trigger list` says of it."""

from typing import Any

from harness import Cluster, eventually
from usage import record, write


def add(cluster: Cluster, where: str = "v > 5", before: str = "0s", after: str = "0s",
        *more: str, expect: int = 0) -> str:
    return str(cluster("trigger", "add", "high", "--where", where, "--before", before, "--after",
                       after, *more, expect=expect).stderr)


def listed(cluster: Cluster) -> Any:
    return cluster.json("trigger", "list", "--json")["triggers"][0]


def await_firings(cluster: Cluster, stamps: list[str]) -> None:
    eventually(lambda: stamps[-1] in [each["stamp"] for each in listed(cluster)["firings"]])
    assert [each["stamp"] for each in listed(cluster)["firings"]] == stamps


def pulse(cluster: Cluster, sensor: str = "a") -> str:
    return str(write(cluster, record(sensor, 9), record(sensor, 0))[0]["stamp"])


def await_warning(cluster: Cluster, text: str) -> None:
    eventually(lambda: text in cluster("status", expect=None).stdout)
