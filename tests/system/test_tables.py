"""The Python package's tables: what comes out goes in again the same, and gaps show beside them."""

import json
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster
from python_package import freezeframe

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


def test_seconds_are_not_taken_for_nanoseconds(cluster: Cluster) -> None:
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"time": [1_617_438_615, 1_617_438_616], "v": [1.0, 2.0]})
    with pytest.raises(freezeframe.Invalid, match="unit='s'"):
        freezeframe.connect(cluster.file).import_table(frame, dataset="a")


def test_gaps_are_a_table_and_a_field_beside_an_answer(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "north.csv").write_text("time,v\n" + "".join(
        f"2021-04-03T08:30:{second}Z,1\n" for second in (10, 11, 12, 13, 20, 21)))
    cluster("import", tmp_path / "north.csv", "--dataset", "a")
    store = freezeframe.connect(cluster.file)
    gaps = store.gaps(*SPAN, dataset="a", wait="60s")
    assert [str(gaps[name][0])[-12:-10] for name in ("from", "to")] == ["13", "20"]
    assert list(gaps["sensor"]) == ["north"] and list(gaps["late_records"]) == [0]
    assert store.range(*SPAN, dataset="a").sensors_with_gaps == ["north"]
    assert store.summary(SPAN[0], "2021-04-03T08:30:13Z", dataset="a").sensors_with_gaps == []
