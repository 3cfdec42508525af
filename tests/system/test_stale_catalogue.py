"""A reader that cannot refresh its catalogue neither denies nor leaves out a newer sensor."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

import pytest
from harness import Cluster
from nodes import paused
from python_package import freezeframe as ff

DIRECTORY = (0, 1, 2)


def test_a_new_sensors_rejections_are_unavailable_in_an_outage(trio: Cluster) -> None:
    writer = ff.connect(trio.file).writer()
    assert writer.append("old", {"v": 1}).status == "saved"
    store = ff.connect(trio.file)
    store.rejected(sensors="old")
    at = time.time_ns() - 20 * 10**9
    assert writer.append("new", {"v": 1}, time=at).status == "late"
    with paused(trio), pytest.raises(ff.Unavailable):
        store.rejected(at - 1, at, sensors="new")


class West:
    """A dataset away from the directory, and a reader that knows its one sensor."""

    def __init__(self, cluster: Cluster) -> None:
        cluster("dataset", "create", "first")
        cluster("dataset", "create", "west")  # On nodes 3 to 5.
        self.cluster = cluster
        self.writer = ff.connect(cluster.file).writer(dataset="west")
        assert self.writer.append("bay/old", {"v": 1}).status == "saved"
        self.reject("bay/old", "late")
        self.store = ff.connect(cluster.file)
        assert self.rejected(sensors="bay/*") == ["bay/old"]

    def reject(self, sensor: str, reason: str) -> None:
        at = time.time_ns() + {"late": -20, "future": 3600}[reason] * 10**9
        assert self.writer.append(sensor, {"v": 2}, time=at).status == reason

    def rejected(self, **selection: Any) -> list[str]:
        return sorted(self.store.rejected(**selection, dataset="west")["sensor"])


@pytest.fixture
def west(cluster: Cluster) -> Iterator[West]:
    made = West(cluster)
    with contextlib.suppress(ff.Rejected), made.writer:
        yield made


@pytest.mark.parametrize("reason", ["late", "future"])
def test_no_selection_leaves_out_a_new_sensors_rejections(west: West, reason: str) -> None:
    west.reject("bay/new", reason)
    selections: list[Any] = [{"sensors": "bay/*"}, {"sensors": "bay/new"}, {"channels": "v"}, {}]
    with paused(west.cluster, *DIRECTORY):
        for selection in selections:
            with pytest.raises(ff.Unavailable):
                west.rejected(**selection)
        assert west.rejected(sensors="bay/old") == ["bay/old"]


def test_rejections_are_not_listed_by_a_name_that_has_changed(west: West) -> None:
    west.cluster("sensors", "bay/old", "--rename", "bay/spare", "--dataset", "west")
    with paused(west.cluster, *DIRECTORY), pytest.raises(ff.Unavailable):
        west.rejected(sensors="bay/old")


def test_a_list_of_sensors_leaves_out_no_new_one(west: West) -> None:
    saved = west.writer.append("bay/new", {"v": 1})
    ff.connect(west.cluster.file).at(saved.stamp, dataset="west", wait="60s")
    with paused(west.cluster, *DIRECTORY), pytest.raises(ff.Unavailable):
        west.store.sensors(dataset="west")


def test_a_catalogue_that_lacks_nothing_needs_no_directory(west: West) -> None:
    with paused(west.cluster, *DIRECTORY):
        assert west.rejected(sensors="bay/*") == ["bay/old"]
        assert list(west.store.sensors(dataset="west")) == ["bay/old"]
