"""The Python package's tables: what comes out goes in again the same, and gaps show beside them."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import Cluster, eventually
from python_package import freezeframe
from usage import now, record, write

SPAN = ("2021-04-03T08:30:00Z", "2021-04-03T08:31:00Z")

TABLE = """sensor,stamp,time,flags,v [kV],v [V],values.time,raw,on
a,2021-04-03T08:30:15.001Z,2021-04-03T08:30:15Z,corrected unlocked clock=6,0.5,,7,0x00ff,
a,2021-04-03T08:30:16Z,2021-04-03T08:30:16Z,bad_data device=0xc000,NaN,,8,0x0100,
b,2021-04-03T08:30:17Z,2021-04-03T08:30:17Z,trigger,,230,,,true
"""


def described(cluster: Cluster, dataset: str) -> Any:
    records = cluster("range", *SPAN, "--dataset", dataset, "--json", "--wait", "60s").stdout
    sensors = cluster.json("sensors", "--dataset", dataset, "--json")["sensors"]
    return ([json.loads(line) for line in records.splitlines()],
            [(sensor["name"], sensor["channels"]) for sensor in sensors])


@pytest.mark.parametrize("way", ["pandas", "parquet", "parquet to another cluster"])
def test_an_answer_imports_as_the_same_records(make_cluster: Any, tmp_path: Path, way: str) -> None:
    cluster = target = make_cluster(groups=1)
    (tmp_path / "table.csv").write_text(TABLE)
    cluster("import", tmp_path / "table.csv", "--dataset", "first")
    answer = freezeframe.connect(cluster.file).range(*SPAN, dataset="first", wait="60s")
    table: Any = tmp_path / "answer.parquet"
    if way == "pandas":
        table = answer.to_pandas()
    else:
        pytest.importorskip("pyarrow.parquet", reason="Debian has no pyarrow")
        answer.to_parquet(table)
    if way.endswith("cluster"):
        target = make_cluster(groups=1)
    freezeframe.connect(target.file).import_table(table, dataset="second")
    records, _ = first = described(cluster, "first")
    assert records[1]["flags"] == ["bad_data", "device=0xc000"]
    assert records[0]["stamp"] != records[0]["time"]
    assert described(target, "second") == first


def test_a_name_does_not_merge_the_sensors_of_an_answer(cluster: Cluster, tmp_path: Path) -> None:
    pytest.importorskip("pandas")
    (tmp_path / "table.csv").write_text(TABLE)
    cluster("import", tmp_path / "table.csv", "--dataset", "first")
    cluster("import", tmp_path / "table.csv", "--dataset", "file", "--sensor", "x")
    store = freezeframe.connect(cluster.file)
    frame = store.range(*SPAN, dataset="first", wait="60s").to_pandas()
    store.import_table(frame, dataset="both", sensor="x")
    records, _ = both = described(cluster, "both")
    assert [record["sensor"] for record in records] == ["x/a", "x/a", "x/b"]
    assert both == described(cluster, "file")
    store.import_table(frame[frame["sensor"] == "a"], dataset="one", sensor="x")
    assert [record["sensor"] for record in described(cluster, "one")[0]] == ["x", "x"]


def test_seconds_are_not_taken_for_nanoseconds(cluster: Cluster) -> None:
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"time": [1_617_438_615, 1_617_438_616], "v": [1.0, 2.0]})
    with pytest.raises(freezeframe.Invalid, match="unit='s'"):
        freezeframe.connect(cluster.file).import_table(frame, dataset="a")


@pytest.mark.parametrize("time", ["08:00:00", "now-1s"])
def test_a_time_with_no_date_is_not_taken_for_todays(trio: Cluster, time: str) -> None:
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"time": ["2021-04-03T08:30:15Z", time], "v": [1.0, 2.0]})
    with pytest.raises(freezeframe.Invalid, match="row 1"):
        freezeframe.connect(trio.file).import_table(frame, dataset="a")


def test_a_gap_before_the_first_record_is_in_the_notice(trio: Cluster) -> None:
    late = [f"late-{n:04}" for n in range(3000)]
    trio("sensors", *late, "silent", "--add", "v", "--rate", 50)
    answers = write(trio, *(record(sensor, time=now(-10)) for sensor in late))
    assert {answer["status"] for answer in answers} == {"late"}
    store, span = freezeframe.connect(trio.file), (now(-600), now(-5))
    assert len(store.gaps(*span, wait="60s")) == 0
    assert sorted(store.gaps(*span, wait="60s", with_late=True)["sensor"]) == late
    assert eventually(lambda: store.range(*span, wait="60s").sensors_with_gaps) == late


def test_a_table_keeps_its_sources_apart_and_its_units(cluster: Cluster) -> None:
    pandas = pytest.importorskip("pandas")
    store = freezeframe.connect(cluster.file)
    times = pandas.date_range("2021-04-03T08:30:10Z", periods=4, freq="s").repeat(2)
    frame = pandas.DataFrame({"time": times, "bay": ["east", "west"] * 4,
                              "angle (deg)": [179.0, 10, -179, 10] * 2})
    with pytest.raises(freezeframe.Invalid, match="sensor='bay'"):
        store.import_table(frame, dataset="a")
    with pytest.warns(UserWarning, match="4 rows of 'all' share a time"):
        store.import_table(frame, dataset="a", sensor="all")
    store.import_table(frame.rename(columns={"bay": "sensor"}).set_index("sensor"), dataset="b")
    summary = store.summary(*SPAN, dataset="b", wait="60s")
    assert list(summary["sensor"]) == ["east", "west"]
    assert np.allclose(abs(summary["mean"]), [180, 10], atol=0.01)


def test_gaps_are_a_table_and_a_field_beside_an_answer(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "north.csv").write_text("time,v\n" + "".join(
        f"2021-04-03T08:30:{second}Z,1\n" for second in (10, 11, 12, 13, 20, 21)))
    cluster("import", tmp_path / "north.csv", "--dataset", "a")
    store = freezeframe.connect(cluster.file)
    gaps = store.gaps(*SPAN, dataset="a", wait="60s")
    assert [str(gaps[name][0])[-12:-10] for name in ("from", "to")] == ["13", "20"]
    assert list(gaps["sensor"]) == ["north"]
    assert list(store.gaps(*SPAN, dataset="a", with_late=True)["late_records"]) == [0]
    assert store.range(*SPAN, dataset="a").sensors_with_gaps == ["north"]
    assert store.summary(SPAN[0], "2021-04-03T08:30:13Z", dataset="a").sensors_with_gaps == []


def test_gaps_and_bundles_are_right_while_replicas_die(cluster: Cluster, tmp_path: Path) -> None:
    """Enough records to be rewritten into blocks, with holes at random."""
    cluster("dataset", "create", "a", "--archive")
    store = freezeframe.connect(cluster.file)
    names = [f"pmu-{number:02}" for number in range(40)]
    start = 1_617_438_600 * 10**9
    present = np.random.default_rng(1).random((40_000, len(names))) > 2e-5
    present[[0, -1]] = True
    present[10_000:25_000, 7] = False
    with store.writer(dataset="a") as writer:
        writer.declare(names, {"v": "float64"}, rate=1000)
        for first in range(0, len(present), 2000):
            if first == 20_000:
                cluster.kill(0)
                cluster.kill(4)
            rows, sensors = np.nonzero(present[first:first + 2000])
            writer.append_many(np.array(names)[sensors].tolist(), {"v": np.sin(rows + sensors)},
                               time=start + (first + rows) * 10**6)
    cluster("dataset", "finish", "a")
    expected = sorted((int(rows[i]), name, int(rows[i + 1]))
                      for name, rows in zip(names, map(np.flatnonzero, present.T))
                      for i in np.flatnonzero(np.diff(rows) > 1))

    def gaps(replica: int | None) -> list[tuple[int, str, int]]:
        table = store.gaps(start, start + 39_999 * 10**6, dataset="a", replica=replica, wait="60s")
        ends = [((table[end].view("i8") - start) // 10**6).tolist() for end in ("from", "to")]
        return list(zip(ends[0], table["sensor"], ends[1]))

    assert gaps(None) == expected
    span = [f"@{start + second * 10**9}" for second in (9, 11)]
    cluster("export", *span, "--bundle", tmp_path / "bundle", "--dataset", "a", "--wait", "60s")
    cluster.up()
    for replica in range(3):
        assert gaps(replica) == expected
    cluster.kill(1)
    assert cluster.json("verify", "--bundle", tmp_path / "bundle", "--json", "--wait",
                        "60s")["store_checked"]
