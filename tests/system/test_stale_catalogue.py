"""A reader that cannot refresh its catalogue does not deny a sensor that is newer."""

import time

import pytest
from harness import Cluster
from known_bugs import known_bug
from nodes import paused
from python_package import freezeframe as ff


@known_bug("while the directory is out, a read of rejections says that a new sensor does not exist")
def test_a_new_sensors_rejections_are_unavailable_in_an_outage(trio: Cluster) -> None:
    writer = ff.connect(trio.file).writer()
    assert writer.append("old", {"v": 1}).status == "saved"
    store = ff.connect(trio.file)
    store.rejected(sensors="old")
    at = time.time_ns() - 20 * 10**9
    assert writer.append("new", {"v": 1}, time=at).status == "late"
    with paused(trio), pytest.raises(ff.Unavailable):
        store.rejected(at - 1, at, sensors="new")
