"""Long tables, aliases, reads on the clock's grid, and Arrow streams."""

import csv
import json
from collections.abc import Callable
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
from harness import Cluster
from pmu_fleet import LARGE, PERIOD, PMUS, REPORTS, SPAN, START, load_fleet, load_mixed
from python_package import freezeframe as ff
from served import Site
from usage import MS, nanos, picture, record, rows, write

FLEET = ("--dataset", "fleet")
ALIASES = ("--alias", "V=*_VA", "--alias", "hz=*_F")


@pytest.fixture
def fleet(trio: Cluster) -> Cluster:
    load_fleet(trio)
    return trio


@pytest.fixture
def read_arrow() -> Callable[[bytes], Any]:
    ipc = pytest.importorskip("pyarrow.ipc", reason="Debian has no pyarrow")

    def read(stream: bytes) -> Any:
        table = ipc.open_stream(stream).read_all()
        table.validate(full=True)
        return table

    return read


def arrow_of(cluster: Cluster, *args: object) -> bytes:
    return bytes(cluster(*args, "--format", "arrow", text=False).stdout)


def test_a_long_table_has_each_value_of_the_wide_one(fleet: Cluster) -> None:
    wanted = [(row["sensor"], row["stamp"], name, value, row["units"][name])
              for row in rows(fleet, "range", *SPAN, *FLEET)
              for name, value in row["values"].items()]

    def cells(long: Any) -> list[Any]:
        return [(row["sensor"], row["stamp"], row["channel"], float(row["value"]), row["unit"])
                for row in long]

    assert len(wanted) == 9 * REPORTS
    assert cells(rows(fleet, "range", *SPAN, *FLEET, "--long")) == wanted
    text = fleet("range", *SPAN, *FLEET, "--long", "--format", "csv").stdout
    assert cells(csv.DictReader(text.splitlines())) == wanted
    assert Site(fleet).get("range", t0=SPAN[0], t1=SPAN[1], dataset="fleet", long=1,
                           format="csv").decode() == text
    assert cells(picture(fleet, SPAN[1], *FLEET, "--long")) == wanted[-9:]
    assert fleet("at", SPAN[1], *FLEET, "--long").stdout.split()[-3:] == ["B2_F", "50.25", "Hz"]
    store = ff.connect(fleet.file)
    frame = store.range(*SPAN, dataset="fleet", long=True).to_pandas()
    frame["stamp"] = frame["stamp"].dt.strftime("%Y-%m-%dT%H:%M:%S.%f000Z")
    assert cells(frame.to_dict("records")) == wanted
    assert list(store.at(SPAN[1], dataset="fleet", long=True)["value"]) == [
        each[3] for each in wanted[-9:]]


def test_the_size_of_a_table_need_not_depend_on_the_names_of_its_channels(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    with store.writer() as writer:
        for n in range(60):
            writer.append_many(f"pmu-{n}", {f"B{n}_F": np.arange(500.0)})

    def bytes_per_record(**options: Any) -> float:
        frame = store.range(0, "now", wait="60s", **options).to_pandas()
        assert len(frame) == 30_000
        return float(frame.memory_usage().sum() / len(frame))

    with pytest.warns(UserWarning, match="long=True"):
        assert bytes_per_record() > 480
    assert bytes_per_record(long=True) < 40
    assert bytes_per_record(aliases={"hz": "*_F"}) < 50


def test_an_alias_names_a_channel_for_every_part_of_a_read(fleet: Cluster) -> None:
    def values(*args: str) -> list[Any]:
        return [row["values"] for row in picture(fleet, f"@{START}", *FLEET, *ALIASES, *args)]

    assert values() == [{"V.mag": 1000 * p, "V.angle": 0.5, "hz": 50.25} for p in range(3)]
    assert values("--channels", "hz") == [{"hz": 50.25}] * 3
    assert values("--derive", "x = abs(V) + hz", "--channels", "x") == [
        {"x": pytest.approx(1000 * p + 50.25)} for p in range(3)]
    for where in ("V.mag > 2050.5", "abs(V) > 2050.5"):
        [event] = rows(fleet, "events", *SPAN, *FLEET, *ALIASES, "--where", where)
        assert (event["sensor"], nanos(event["stamp"])) == (PMUS[2], START + 51 * PERIOD)
    summary = Site(fleet).get("summary", t0=SPAN[0], t1=SPAN[1], dataset="fleet", alias="V=*_VA",
                              channels="V.mag")
    assert [json.loads(line)["max"] for line in summary.splitlines()] == [99, 1099, 2099]
    fleet("export", *SPAN, *FLEET, *ALIASES, "--channels", "hz", "--bundle", fleet.dir / "bundle")
    fleet("verify", "--bundle", fleet.dir / "bundle")


def test_an_alias_that_is_in_doubt_or_matches_nothing_is_refused(fleet: Cluster) -> None:
    def refusal(alias: str, code: int, *args: str) -> str:
        return str(fleet("at", SPAN[1], *FLEET, "--alias", alias, *args, expect=code).stderr)

    assert "both be named" in refusal("B1_F=*.mag", 2, "--channels", "B1_F")
    refusal("B1_F=*.mag", 0, "--sensors", "ash")
    assert "for the alias" in refusal("V=nothing", 1)
    assert "NAME=GLOB" in refusal("V", 2)


def test_a_scaled_channel_keeps_its_scale_under_an_alias(trio: Cluster) -> None:
    load_mixed(trio)
    read = ("--dataset", "mixed", "--alias", "y=k", "--channels", "y")
    wanted = {"y": picture(trio, SPAN[1], *read[:2])[0]["values"]["k"]}
    assert [row["values"] for row in picture(trio, SPAN[1], *read)] == [wanted]
    assert [row["values"] for row in rows(trio, "range", *SPAN, *read)] == [wanted] * 7


def test_a_summary_on_the_grid_has_the_windows_of_the_clock(fleet: Cluster) -> None:
    store = ff.connect(fleet.file)
    for first, last in ((30, 1270), (500, 1500), (30, 70), (490, 510), (500, 520), (70, 70)):
        ends = sorted({first, last, *(end for end in range(0, 2000, 500) if first < end < last)})
        wanted = [row for name in PMUS for start, end in zip(ends, ends[1:])
                  for row in rows(fleet, "summary", f"@{START + start * MS}",
                                  f"@{START + end * MS}", *FLEET, "--sensors", name)]
        span = (f"@{START + first * MS}", f"@{START + last * MS}")
        assert rows(fleet, "summary", *span, *FLEET, "--every", "500ms") == wanted
        assert list(store.summary(*span, dataset="fleet", every="500ms")["mean"]) == [
            row["mean"] for row in wanted]
    for wrong in (("0s",), ("1ns",), ("soon",), ("1s", "--points", "2")):
        fleet("summary", *SPAN, *FLEET, "--every", *wrong, expect=2)


def test_a_range_on_the_grid_has_the_picture_of_each_step(fleet: Cluster) -> None:
    span = (f"@{START + 50 * MS}", f"@{START + 1910 * MS}")
    steps = range(100, 1901, 50)
    wanted = [(START + ms * MS, name, 1000 * p + ms // 20)
              for ms in steps for p, name in enumerate(PMUS)]
    printed = rows(fleet, "range", *span, *FLEET, *ALIASES, "--every", "50ms")
    assert [(nanos(each["at"]), row["sensor"], row["values"]["V.mag"])
            for each in printed for row in each["records"]] == wanted
    served = Site(fleet).get("range", t0=span[0], t1=span[1], dataset="fleet", every="50ms",
                             alias="V=*_VA", format="csv")
    assert [(nanos(row["at"]), row["sensor"], int(row["V.mag"]))
            for row in csv.DictReader(served.decode().splitlines())] == wanted
    table = ff.connect(fleet.file).range(*span, dataset="fleet", every="50ms",
                                         aliases="V=*_VA").load()
    assert list(zip(table["at"].astype(int), table["sensor"], table["V.mag"])) == wanted
    assert fleet("range", *span, *FLEET, "--every", "1h", "--json").stdout == ""


def test_an_arrow_stream_has_every_type_and_null(trio: Cluster, read_arrow: Any) -> None:
    load_mixed(trio)
    stream = arrow_of(trio, "range", *SPAN, "--dataset", "mixed")
    assert Site(trio).get("range", t0=SPAN[0], t1=SPAN[1], dataset="mixed",
                          format="arrow") == stream
    table = read_arrow(stream)
    own = ff.connect(trio.file).range(*SPAN, dataset="mixed").to_arrow()
    assert table.cast(own.schema).equals(own) and len(table) == 21
    assert {name: table[name][-3:].to_pylist() for name in ("v", "n:int64", "on", "w", "note")} == {
        "v": [1.5, 0.1, None], "n:int64": [LARGE, None, None], "on": [True, None, None],
        "w": [-2, 65_535, None], "note": [None, None, 'é,"x']}
    long = read_arrow(arrow_of(trio, "at", SPAN[1], "--dataset", "mixed", "--long"))
    assert long["value:int64"].drop_null().to_pylist() == [LARGE]
    assert long["value:text"].drop_null().to_pylist() == ['é,"x']
    assert long.equals(ff.connect(trio.file).at(SPAN[1], dataset="mixed", long=True).to_arrow())
    with pytest.raises((OSError, ValueError)):  # As if the read had failed after its last batch.
        read_arrow(stream[:-4])
    assert len(read_arrow(arrow_of(trio, "range", "@1", "@2", "--dataset", "mixed"))) == 0


def test_the_other_reads_give_arrow_too(fleet: Cluster, read_arrow: Any) -> None:
    write(fleet, record("old", 7, time="2020-01-01T00:00:00Z"))
    for read in (("summary", *SPAN, *FLEET, "--every", "1s"), ("late", "--long"),
                 ("events", *SPAN, *FLEET, "--where", "*.mag > 50"),
                 ("events", *SPAN, *FLEET, "--where", "*.mag > 50", "--rank")):
        table, printed = read_arrow(arrow_of(fleet, *read)), rows(fleet, *read)
        assert printed
        for name in printed[0].keys() - {"flags"}:
            is_instant = "timestamp" in str(table[name].type)
            column = table[name].cast("int64") if is_instant else table[name]
            assert column.to_pylist() == [nanos(row[name]) if is_instant else row[name]
                                          for row in printed]
    assert read_arrow(arrow_of(fleet, "gaps", *SPAN, *FLEET)).column_names[-1] == "to"
    with_late = read_arrow(arrow_of(fleet, "gaps", *SPAN, *FLEET, "--with-late"))
    assert with_late.column_names[-1] == "late_records"
    wide = read_arrow(arrow_of(fleet, "range", *SPAN, *FLEET, *ALIASES, "--every", "1s"))
    assert wide.schema.field("hz").metadata == {b"unit": b"Hz"} and len(wide) == 9
    polars = pytest.importorskip("polars")
    assert polars.read_ipc_stream(arrow_of(fleet, "range", *SPAN, *FLEET))["B0_F"].sum() == 5025


def test_duckdb_reads_a_range_once(fleet: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    duckdb = pytest.importorskip("duckdb", reason="Debian has no DuckDB")
    records = ff.connect(fleet.file).range(*SPAN, dataset="fleet")
    read = Mock(wraps=records.for_each_chunk)
    monkeypatch.setattr(records, "for_each_chunk", read)
    assert duckdb.sql("select count(*) from records").fetchall() == [(3 * REPORTS,)]
    assert read.call_count == 1
