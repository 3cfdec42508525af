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


def test_each_of_many_rows_has_its_sensors_name(trio: Cluster) -> None:
    pytest.importorskip("pyarrow", reason="Debian has no Arrow")
    trio("dataset", "create", "d", "--archive")
    names = np.array(["abcdefghij"[size % 10] * size for size in (1, 15, 16, 17, 32, 33, 64)])
    wanted = names[np.random.default_rng(1).integers(len(names), size=5000)].tolist()
    store = ff.connect(trio.file, warn=False)
    with store.writer(dataset="d") as writer:
        writer.append_many(wanted, {"v": 1.0}, time=START + np.arange(1, len(wanted) + 1) * MS)
    trio("dataset", "finish", "d")
    records = store.range(START, START + len(wanted) * MS, dataset="d")
    table = records.to_arrow()
    table.validate(full=True)
    assert table["sensor"].to_pylist() == wanted
    assert records.to_pandas()["sensor"].tolist() == wanted


def test_a_column_of_names_that_threads_share_is_whole() -> None:
    pyarrow = pytest.importorskip("pyarrow", reason="Debian has no Arrow")
    names = np.array(["", "é", "a" * 16, "b" * 17, "c" * 40], object)
    codes = np.random.default_rng(1).integers(len(names), size=2_200_001)
    column = ff.Table({"name": ff.table.Labels(codes, names)}).to_arrow()["name"]
    assert column.equals(pyarrow.chunked_array([pyarrow.array(names).take(codes)]))
