"""A matrix of time by sensor has the values of `at`, and NaN for those that are stale or bad."""

import csv
import io
import json
from typing import Any

import numpy as np
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND, nanos, record, write

START = 1_700_000_000 * SECOND
END = START + 3 * SECOND


def times_at(rate: int, first: int = 1) -> Any:
    return START + np.arange(first, 3 * rate + 1) * SECOND // rate


@pytest.fixture
def store(trio: Cluster) -> Any:
    trio("dataset", "create", "d", "--archive")
    store, random = ff.connect(trio.file, warn=False), np.random.default_rng(1)
    sensors = {"prompt": (30, times_at(30)),
               "rounds up": (30, -(-times_at(30) // MS) * MS),
               'fast, "new"': (120, times_at(120, first=100)),
               "time": (30, np.delete(times_at(30), range(20, 40))),
               "no rate": (0, np.array([START - 9 * SECOND, START + SECOND + 5 * MS]))}
    with store.writer(dataset="d") as writer:
        for name, (rate, times) in sensors.items():
            writer.declare(name, {"hz": "float32", "n": "int32"}, rate=rate, units={"hz": "Hz"},
                           scales={"n": 0.5})
            writer.append_many(name, {"hz": random.normal(60, 1, len(times)).astype("f4"),
                                      "n": np.arange(len(times), dtype="i4")}, time=times)
        writer.declare("another kind", {"mode": "U8"})
        writer.append("another kind", {"mode": "auto"}, time=START)
    trio("dataset", "finish", "d")
    return store


def test_it_has_the_values_of_each_picture(trio: Cluster, store: Any) -> None:
    for channel, options in (("hz", {}), ("n", {}), ("twice", {"derive": "twice = 2 * hz"}),
                             ("f", {"aliases": {"f": "hz"}, "sensors": "*t*"})):
        matrix = store.matrix(START, END, channel, rate=30, dataset="d", **options)
        assert np.array_equal(matrix.times.view("i8"), times_at(30))
        assert matrix.values.dtype == "f8" or channel != "n"
        for time, row in zip(times_at(30), np.asarray(matrix)):
            picture = store.at(int(time) + 999_000, dataset="d", channels=channel, **options)
            fresh = {name: value for name, value, state
                     in zip(picture["sensor"], picture[channel], picture["state"]) if state == "ok"}
            assert np.array_equal(row, [fresh.get(name, np.nan) for name in matrix.sensors],
                                  equal_nan=True), (channel, time)

    matrix = store.matrix(START, END, "hz", 30, dataset="d")
    frame = matrix.to_pandas()
    assert frame.shape == (90, 5) and matrix.values.dtype == "f4" and matrix.units["time"] == "Hz"
    assert frame.isna().sum().tolist() == [0, 0, 24, 19, 0]
    assert frame["rounds up"].nunique() == 90
    assert store.matrix(END, END, "hz", 30, dataset="d").shape == (0, 5)

    t0, t1 = f"@{START}", f"@{END}"
    read = "range", t0, t1, "--dataset", "d", "--rate", 30
    printed = trio(*read, "--channels", "hz", "--format", "csv").stdout
    headings, *lines = csv.reader(io.StringIO(printed))
    assert headings == ["time", "prompt", "rounds up", 'fast, "new"', "values.time", "no rate"]
    assert [nanos(line[0]) for line in lines] == times_at(30).tolist()
    assert np.array_equal(np.array([line[1:] for line in lines], "f4"), matrix, equal_nan=True)
    served = Site(trio).get("range", t0=t0, t1=t1, dataset="d", rate=30, format="json")
    last = json.loads(served.splitlines()[-1])
    assert len(last) == 11 and last['fast, "new"/n'] == 130

    for wrong in (("--long",), ("--every", "1s"), ("--format", "raw"), ("--channels", "mode")):
        trio(*read, *wrong, expect=2)
    for rate, start in ((0, START), (1001, START), (1000, START - 10**5 * SECOND)):
        with pytest.raises(ff.Invalid):
            store.matrix(start, END, "hz", rate, dataset="d")


def test_a_bad_value_is_nan(trio: Cluster) -> None:
    trio("dataset", "create", "d", "--archive")
    answers = write(trio, *(record("a", n, time=f"@{START + n * SECOND}",
                                   flags=["bad_data"] * (n == 2)) for n in (1, 2, 3)),
                    args=("--dataset", "d"))
    assert [each["status"] for each in answers] == ["saved"] * 3
    trio("dataset", "finish", "d")
    matrix = ff.connect(trio.file, warn=False).matrix(START, END, "v", 1, dataset="d")
    assert np.array_equal(matrix.values[:, 0], [1, np.nan, 3], equal_nan=True)


def test_stored_runs_give_what_their_records_do(cluster: Cluster) -> None:
    """With a derived channel, a matrix is made from records."""
    cluster("dataset", "create", "d", "--archive")
    random, records = np.random.default_rng(2), []
    for name, rate in ("as the rows", 30), ("faster", 100), ("slower", 7), ("no rate", 0):
        cluster("sensors", name, "--add", "on:bool,v,w:float32", "--rate", rate, "--dataset", "d")
        times = START + np.arange(60 * (rate or 9)) * SECOND // (rate or 9)
        records += [{"sensor": name, "time": f"@{at}", "values": {"on": True, "v": n, "w": -n},
                     "flags": ["bad_data"] * int(random.random() < 0.05)}
                    for n, at in enumerate(times.tolist()) if random.random() < 0.8]
    assert {each["status"] for each in write(cluster, *records, args=("--dataset", "d"))} == {
        "saved"}
    cluster("dataset", "finish", "d")
    store, span = ff.connect(cluster.file, warn=False), (START + 990 * MS, START + 61 * SECOND)
    for channel in "v", "w", "*":
        direct = store.matrix(*span, channel, 30, dataset="d")
        derived = store.matrix(*span, channel, 30, dataset="d", derive="x = v")
        columns = [place for place, name in enumerate(derived.sensors) if not name.endswith("/x")]
        assert np.array_equal(direct, derived.values[:, columns], equal_nan=True)
        assert 0.1 < np.isnan(direct).mean() < 0.3


def test_arrow_has_a_long_one_in_parts(trio: Cluster, store: Any) -> None:
    pyarrow = pytest.importorskip("pyarrow", reason="Debian has no Arrow")
    start = START - 465 * SECOND  # The first part ends among the records.
    stream = Site(trio).get("range", t0=f"@{start}", t1=f"@{END}", dataset="d", rate=1000,
                            channels="hz", format="arrow")
    table = pyarrow.ipc.open_stream(stream).read_all()
    assert table["time"].num_chunks == 2
    assert np.array_equal(np.column_stack(table.columns[1:]),
                          store.matrix(start, END, "hz", 1000, dataset="d"), equal_nan=True)
