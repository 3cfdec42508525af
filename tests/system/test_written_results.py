"""A script that computes results from pictures, and writes them back."""

import numpy as np
import pytest
from harness import Cluster
from python_package import freezeframe as ff


def test_every_row_of_an_array_follows_its_causes(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--lateness", "1s")
    store = ff.connect(cluster.file)
    names = [f"result-{n}" for n in range(3000)]
    with store.writer() as source, store.writer() as results:
        source.declare("relay", {"tripped": "float64"})
        results.declare(names, {"x": "float64"})
        picture = store.at("now", wait="60s")
        now = source.append("relay", {"tripped": 0}).stamp
        trip = source.append("relay", {"tripped": 1}, time=now + np.timedelta64(90, "ms"))
        results.append_many(names, {"x": np.arange(3000.0)}, causes=[trip, picture])
        results.flush()
        last = results.append(names[0], {"x": -1}).stamp
    before = store.at(trip.stamp - np.timedelta64(1, "ns"), sensors="result-*", wait="60s")
    after = store.at(last + np.timedelta64(1, "ms"), sensors="result-*", wait="60s")
    assert before.to_pandas()["stamp"].count() == 0 and after.to_pandas()["stamp"].count() == 3000


def test_rows_are_rejected_with_their_cause(cluster: Cluster) -> None:
    with ff.connect(cluster.file).writer() as writer:
        old = writer.append("relay", {"tripped": 1}, time="2020-01-01T00:00:00Z")
        writer.append_many(["a", "b"], {"x": [1.0, 2.0]}, causes=[old.token])
        with pytest.raises(ff.Rejected, match="3 of the records"):
            writer.flush()
        with pytest.raises(TypeError, match="a list"):
            writer.append_many("a", {"x": [1.0]}, causes=old.token)
