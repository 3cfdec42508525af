"""A matrix of time by sensor has each value at its own time, and NaN where there is none."""

import csv
import io
import itertools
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
            if time == times_at(30)[20]:
                fresh.pop("time", None)  # Its first report to be missed is not stale yet.
            assert np.array_equal(row, [fresh.get(name, np.nan) for name in matrix.sensors],
                                  equal_nan=True), (channel, time)

    matrix = store.matrix(START, END, "hz", 30, dataset="d")
    frame = matrix.to_pandas()
    assert frame.shape == (90, 5) and matrix.values.dtype == "f4" and matrix.units["time"] == "Hz"
    assert frame.isna().sum().tolist() == [0, 0, 24, 20, 0]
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


def archive_of(cluster: Cluster, sensors: dict[str, tuple[float, Any]]) -> Any:
    """Each sensor has a rate and its times. Its channel `n` numbers its records."""
    cluster("dataset", "create", "d", "--archive")
    store = ff.connect(cluster.file, warn=False)
    with store.writer(dataset="d") as writer:
        for name, (rate, times) in sensors.items():
            writer.declare(name, {"n": "float32"}, rate=rate)
            writer.append_many(name, {"n": np.arange(len(times), dtype="f4")},
                               time=np.asarray(times))
    cluster("dataset", "finish", "d")
    return store


def columns_of(store: Any, start: int, end: int, rate: float) -> dict[str, list[int | None]]:
    """From stored runs, which must give what the records that are derived from do."""
    matrix = store.matrix(start, end, "n", rate, dataset="d")
    derived = store.matrix(start, end, "x", rate, dataset="d", derive="x = n")
    assert np.array_equal(matrix, derived, equal_nan=True)
    return {name: [None if np.isnan(value) else int(value) for value in column]
            for name, column in zip(matrix.sensors, matrix.values.T)}


def test_only_a_slow_sensor_may_have_rounded_its_time_up(trio: Cluster) -> None:
    store = archive_of(trio, {
        "waveform": (4800, times_at(4800)),
        "in microseconds": (1920, -(-times_at(1920) // 1000) * 1000),
        "fast": (500, times_at(500) + 300_000),
        "rounds up": (60, -(-times_at(60) // MS) * MS),
        "breaker": (0, [START, START + SECOND + 400_000])})
    for rate in 60, 20:
        got, rows = columns_of(store, START, END, rate), range(1, 3 * rate + 1)
        assert got["waveform"] == [row * 4800 // rate - 1 for row in rows]
        assert got["in microseconds"] == [row * 1920 // rate - 1 for row in rows]
        assert got["rounds up"] == [row * 60 // rate - 1 for row in rows]
        assert got["fast"] == (np.searchsorted(times_at(500) + 300_000, times_at(rate), "right")
                               - 1).tolist()
        assert got["breaker"] == [int(row > rate) for row in rows]


def test_a_cell_is_nan_inside_a_gap_and_past_the_end(trio: Cluster) -> None:
    def at(*millis: float) -> list[int]:
        return [START + int(each * MS) for each in millis]

    store = archive_of(trio, {
        "misses one": (50, at(20, 40, 80, 100, 120, 140, 160, 180, 200)),
        "faster": (100, at(*(each for each in range(10, 201, 10) if each != 60))),
        "slower": (20, at(20, 70, 170)),
        "uneven": (25, at(19, 63, 99, 143, 180)),
        "no rate": (0, at(30))})
    no = None
    whole = {"misses one": [0, 1, no, 2, 3, 4, 5, 6, 7, 8, no, no],
             "faster": [1, 3, no, 6, 8, 10, 12, 14, 16, 18, no, no],
             "slower": [0, 0, 0, 1, no, no, no, no, 2, 2, no, no],
             "uneven": [0, 0, 0, 1, 2, 2, 2, 3, 4, 4, no, no],
             "no rate": [no] + [0] * 11}
    assert columns_of(store, START, START + 240 * MS, 50) == whole
    # The span ends, or starts, at the very report that was missed.
    assert columns_of(store, START, START + 60 * MS, 50)["misses one"] == [0, 1, no]
    assert columns_of(store, START + 40 * MS, START + 240 * MS, 50) == {
        name: column[2:] for name, column in whole.items()}


def test_its_parts_end_nowhere_that_shows(trio: Cluster) -> None:
    """A part of so wide a matrix has 1,048 rows, and a record's gap may show only in the next."""
    trio("dataset", "create", "d", "--archive")
    store, channels = ff.connect(trio.file, warn=False), [f"c{n}" for n in range(2000)]
    with store.writer(dataset="d") as writer:
        for name, millis in ("missed", [0, 1000, 3000]), ("uneven", [0, 1, 1400, 2400]):
            writer.declare(name, dict.fromkeys(channels, "float32"), rate=1)
            writer.append_many(name, dict.fromkeys(channels, np.array(millis, "f4")),
                               time=START + np.array(millis) * MS)
    trio("dataset", "finish", "d")
    printed = trio("range", f"@{START}", f"@{START + 2600 * MS}", "--dataset", "d", "--rate", 1000,
                   "--format", "csv").stdout.splitlines()[1:]
    ends = [(line.split(",", 2)[1], line.rsplit(",", 1)[1]) for line in printed]
    assert [(cells, len(list(rows))) for cells, rows in itertools.groupby(ends)] == [
        (("0", "1"), 999), (("1000", "1"), 1), (("NaN", "1"), 399), (("NaN", "1400"), 1000),
        (("NaN", "2400"), 201)]


@pytest.mark.parametrize("rate, declared", [(10, 10), (10, 0), (500, 500)])
def test_a_result_is_in_the_row_of_its_inputs(trio: Cluster, rate: int, declared: int) -> None:
    trio("dataset", "set", "live", "--class", "results", "--lateness", "1h")
    store = ff.connect(trio.file, warn=False)
    with store.writer(sensor_class="results") as writer:
        writer.declare("estimate", {"n": "float64"}, rate=declared)
        pictures = list(itertools.islice(store.subscribe(rate, classes="default"), 5))
        for number, picture in enumerate(pictures):
            writer.append_many(["estimate"], {"n": [float(number)]}, time=picture.at,
                               causes=[picture])
    trio("dataset", "set", "live", "--class", "results", "--lateness", "2ms")
    matrix = store.matrix(pictures[0].time, pictures[-1].time, "n", rate, wait="60s")
    assert matrix.values[:, 0].tolist() == [1, 2, 3, 4]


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
