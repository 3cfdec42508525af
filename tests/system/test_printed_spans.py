"""A span that one command prints loses no record when another is given it."""

import csv
from pathlib import Path

from harness import Cluster, eventually
from python_package import freezeframe as ff
from usage import EXPIRED, HOLD_TRAIL, digests, import_text, nanos, rows, save, save_apart, shifted

LEFT_OUT = "a record exactly at the start, which is left out"


def exported(cluster: Cluster, folder: Path, *span: str) -> list[float]:
    assert LEFT_OUT not in cluster("export", *span, "--bundle", folder, "--wait", "60s").stderr
    cluster("verify", "--bundle", folder, "--cluster", cluster.file)
    with open(folder / "records.csv") as file:
        return [float(row["v"]) for row in csv.DictReader(file)]


def test_an_archives_extent_has_every_record(trio: Cluster, tmp_path: Path) -> None:
    lines = "".join(f"2020-01-01T00:00:0{n}Z,{9 - n}\n" for n in range(3))
    import_text(trio, "bay.csv", "time,v\n" + lines, *(fault := ("--dataset", "fault")))
    [extent] = rows(trio, "extent", *fault)
    assert exported(trio, tmp_path / "ends", extent["first"], extent["last"], *fault) == [9, 8, 7]
    assert exported(trio, tmp_path / "one", extent["first"], extent["first"], *fault) == [9]

    span = trio("extent", *fault).stdout.splitlines()[-1].split()[1:]
    assert span == [extent["from"], extent["last"]]
    assert exported(trio, tmp_path / "span", *span, *fault) == [9, 8, 7]
    assert len(rows(trio, "range", *span, *fault)) == 3
    assert rows(trio, "summary", *span, *fault, "--points", 1)[0]["max"] == 9
    assert rows(trio, "events", *span, *fault, "--where", "v > 8")
    store = ff.connect(trio.file)
    assert len(store.range(*store.extent(dataset="fault").span, dataset="fault").load()) == 3

    for command in "range", "summary", "events":
        more = (*fault, "--where", "v > 8") if command == "events" else fault
        assert LEFT_OUT not in trio(command, *span, *more).stderr
        notice = trio(command, extent["first"], extent["last"], *more).stderr
        assert f"{LEFT_OUT}; start at {extent['from']}" in notice


def test_a_live_datasets_span_keeps_its_first_record(trio: Cluster, tmp_path: Path) -> None:
    stamps = [save_apart(trio, "bus", number) for number in range(4)]
    trio("at", stamps[3], "--wait", "60s")
    [extent] = rows(trio, "extent")
    advice = f"{LEFT_OUT}; start at {extent['from']}"
    ends = extent["first"], stamps[1]
    assert advice in trio("export", *ends, "--out", tmp_path / "ends").stderr
    assert advice in trio("hold", "add", *ends, "--why", "too short").stderr
    assert LEFT_OUT not in trio("range", stamps[1], stamps[2]).stderr  # As when spans follow on.
    span = extent["from"], stamps[1]
    assert LEFT_OUT not in trio("hold", "add", *span, "--why", "a fault").stderr
    trio("hold", "add", shifted(stamps[3], -1), stamps[3], "--why", "one record")

    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, shifted(stamps[3], HOLD_TRAIL + 1000)) == [EXPIRED] * 3)
    assert rows(trio, "extent")[0]["from"] == extent["from"]
    assert exported(trio, tmp_path / "held", *span) == [0, 1]

    for hold in 1, 2:
        trio("hold", "drop", hold)
    eventually(lambda: digests(trio, stamps[1]) == [EXPIRED] * 3)
    [extent] = rows(trio, "extent")
    assert exported(trio, tmp_path / "rest", extent["from"], extent["last"]) == [3]
    assert LEFT_OUT in trio("range", extent["first"], extent["last"]).stderr


def test_an_extent_has_the_records_of_a_former_hold(trio: Cluster) -> None:
    first = save(trio, "relay", 1)
    trio("hold", "add", f"@{nanos(first) - 1}", first, "--why", "a trip")
    gone = save(trio, "relay", 2)
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, gone) == [EXPIRED] * 3)
    trio("dataset", "set", "live", "--retention", "forever")
    trio("hold", "drop", 1)
    last = save(trio, "relay", 3)
    trio("at", last, "--wait", "60s")
    extent = trio.json("extent", "--json", "--wait", "60s")
    assert extent["first"] == first
    assert [row["stamp"] for span in extent["spans"] for row in rows(trio, "range", *span)] == [
        first, last]


def test_an_extent_lists_a_lone_span_if_the_last_record_has_expired(trio: Cluster) -> None:
    first = save(trio, "relay", 1)
    trio("hold", "add", f"@{nanos(first) - 1}", first, "--why", "a trip")
    gone = save(trio, "relay", 2)
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, gone) == [EXPIRED] * 3)
    (span,) = trio.json("extent", "--json", "--wait", "60s")["spans"]
    assert [row["stamp"] for row in rows(trio, "range", *span)] == [first]
