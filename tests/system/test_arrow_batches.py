"""A range has the same bytes every time, so where its batches end must not depend on storage."""

import numpy as np
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND

START = 1_700_000_000 * SECOND
COUNT = 150_000


def test_all_but_the_last_batch_of_a_range_have_one_size(trio: Cluster) -> None:
    pyarrow = pytest.importorskip("pyarrow", reason="Debian has no Arrow")
    trio("dataset", "create", "d", "--archive")
    with ff.connect(trio.file, warn=False).writer(dataset="d") as writer:
        for name in "a", "b":
            writer.declare(name, {"v": "float64"})
            writer.append_many(name, {"v": np.random.default_rng(1).normal(size=COUNT)},
                               time=START + np.arange(1, COUNT + 1) * MS)
    trio("dataset", "finish", "d")
    site = Site(trio)
    for long in "false", "true":
        stream = site.get("range", t0=f"@{START}", t1=f"@{START + COUNT * MS}", dataset="d",
                          format="arrow", long=long)
        sizes = [batch.num_rows for batch in pyarrow.ipc.open_stream(stream)]
        assert sum(sizes) == 2 * COUNT and len(sizes) > 2
        assert set(sizes[:-1]) == {sizes[0]} and sizes[-1] <= sizes[0]
