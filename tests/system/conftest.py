"""Fixtures for the system tests. Whatever a test starts is stopped when it ends."""

import contextlib
import os
import shutil
import sys
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest
from disks import small_disks
from harness import PROGRAM, Cluster, Program, private_host
from known_bugs import refuse_other_failures
from namespaces import own_network
from pmu import Device
from room import admitted, spare_share
from scripted_pmu import Counting


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "alone: a busy machine fails it, so it is run apart")
    if hasattr(config, "workerinput"):
        os.setsid()  # For the sake of its devices. See `Program`.
    else:
        # The controller imports the class of each warning that a worker has met.
        sys.path.append(str(PROGRAM.parent / "python"))


@pytest.hookimpl(optionalhook=True)  # type: ignore[misc]
def pytest_xdist_make_scheduler(config: pytest.Config, log: object) -> object:
    from longest_first import LongestFirst  # Without workers, pytest-xdist need not be there.
    return LongestFirst(config, log)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # type: ignore[misc]
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, Any, None]:
    if not hasattr(item.config, "workerinput"):
        yield
        return
    from longest_first import expected_seconds
    # Long tests start together and take a while to reach their load, so they look for longer.
    look = min(max(expected_seconds().get(item.nodeid, 0) / 30, 0.05), 5)
    seats = max(len(os.sched_getaffinity(0)) // 4, 1)
    with admitted(Path(item.config.option.basetemp).parent, seats, lambda: spare_share(look)):
        yield


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Item,
                              call: pytest.CallInfo[Any]) -> Generator[None, Any, None]:
    outcome = yield
    refuse_other_failures(item, call, outcome.get_result())


@pytest.fixture
def tmp_path(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """Kept only if the test fails: the nodes of a whole run would leave 20 GB."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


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


@pytest.fixture
def trio(make_cluster: Callable[..., Cluster]) -> Cluster:
    """A new cluster of one group."""
    return make_cluster(groups=1)


@pytest.fixture
def make_cramped(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts one group, with small disks of so many MB for some nodes: make_cramped({2: 300})."""
    with contextlib.ExitStack() as stack:

        def make(megabytes: dict[int, int], spares: int = 0) -> Cluster:
            cluster = Cluster(tmp_path / "cramped", groups=1, spares=spares)
            stack.enter_context(
                small_disks({cluster.data_dir(node): size for node, size in megabytes.items()}))
            stack.callback(cluster.close)
            cluster.up()
            cluster("replace", "--after", "never")
            return cluster

        yield make


@pytest.fixture
def isolated(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster in a network of its own, whose packets a test may filter."""
    if not shutil.which("nft"):
        pytest.skip("needs nftables")
    with own_network(), contextlib.closing(Cluster(tmp_path / "isolated")) as cluster:
        cluster.up()
        yield cluster


@pytest.fixture
def counting() -> Iterator[Counting]:
    """A device whose frames can be told apart by their values."""
    with Counting() as device:
        yield device


@pytest.fixture
def make_device() -> Iterator[Callable[..., Device]]:
    """Starts C37.118 devices, each on a host of its own."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            contextlib.closing(Device(private_host(), 4712, **options)))


@pytest.fixture
def patient(cluster: Cluster) -> Cluster:
    """On a busy machine a test's own devices stall, and their frames would rightly be late."""
    cluster("dataset", "set", "live", "--lateness", "5s")
    return cluster
