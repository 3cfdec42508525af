"""Fixtures for the system tests. Whatever a test starts is stopped when it ends."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, Program


@pytest.fixture
def freezeframe() -> Iterator[Program]:
    """The program, with no cluster."""
    with contextlib.closing(Program()) as program:
        yield program


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters of any shape: make_cluster(groups=1, spares=1, tls=True)."""
    made: list[Cluster] = []
    with contextlib.ExitStack() as stack:

        def make(**shape: Any) -> Cluster:
            made.append(Cluster(tmp_path / f"cluster-{len(made)}", **shape))
            stack.callback(made[-1].close)
            made[-1].up()
            return made[-1]

        yield make


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """A new cluster of two groups: nodes 0 to 2, which also hold the directory, and 3 to 5."""
    return make_cluster()
