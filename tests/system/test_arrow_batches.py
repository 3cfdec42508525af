"""A range has the same bytes every time, so where its batches end must not depend on storage."""

import numpy as np
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND

START = 1_700_000_000 * SECOND
COUNT = 150_000


@pytest.mark.parametrize("with_text", [False, True])
def test_all_but_the_last_batch_of_a_range_have_one_size(trio: Cluster, with_text: bool) -> None:
    pyarrow = pytest.importorskip("pyarrow", reason="Debian has no Arrow")
    trio("dataset", "create", "d", "--archive")
    texts = [str(nth * nth % 100_003) for nth in range(COUNT if with_text else 0)]
    with ff.connect(trio.file, warn=False).writer(dataset="d") as writer:
        for name in "a", "b":
            writer.declare(name, {"v": "float64"})
            writer.append_many(name, {"v": np.random.default_rng(1).normal(size=COUNT)},
                               time=START + np.arange(1, COUNT + 1) * MS)
        if texts:
            writer.declare("log", {"line": "U8"})
            writer.append_many("log", {"line": np.array(texts)},
                               time=START + np.arange(1, len(texts) + 1) * MS)
    trio("dataset", "finish", "d")
    site = Site(trio)
    for long in "false", "true":
        stream = site.get("range", t0=f"@{START}", t1=f"@{START + COUNT * MS}", dataset="d",
                          format="arrow", long=long)
        batches = list(pyarrow.ipc.open_stream(stream))
        sizes = [batch.num_rows for batch in batches]
        assert sum(sizes) == 2 * COUNT + len(texts) and len(sizes) > 2
        assert set(sizes[:-1]) == {sizes[0]} and sizes[-1] <= sizes[0]
        if texts and long == "true":
            assert [text for batch in batches for text in batch["value:text"].to_pylist()
                    if text is not None] == texts
