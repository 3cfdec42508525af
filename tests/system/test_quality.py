"""The report of data quality has the counts of the records that were written."""

import csv
import io
import json
import random
import time
from collections.abc import Sequence
from typing import Any

import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import Site
from usage import (EXPIRED, MS, SECOND, Record, digests, group_of, nanos, rows, shifted,
                   write)

START = 1_700_000_000 * SECOND
COUNTS = ("expected", "received", "late", "missing", "bad", "unlocked")


def reports(sensor: str, times: Sequence[int], chance: random.Random) -> list[Record]:
    return [{"sensor": sensor, "time": f"@{at}", "session": 1, "seq": (at - START) // MS + 1000,
             "values": {"v": None if chance.random() < 0.02 else chance.random(), "stuck": 7.0},
             "flags": [flag for flag in ("bad_data", "unlocked") if chance.random() < 0.1]}
            for at in times]


def counted(due: Sequence[int], sent: Sequence[Record], start: int, end: int,
            period: float) -> dict[str, Any]:
    """Of one sensor. `due` has the times of all its reports, and `sent` has each one's status."""
    inside = [each for each in sent if start < nanos(each["time"]) <= end]
    saved = [each for each in inside if each["status"] == "saved"]
    expected = sum(start < at <= end for at in due)
    marks = sorted(nanos(each["time"]) for each in saved)
    marks = [max(start, due[0] - int(period / 2)), *marks, end]
    longest = max(later - earlier for earlier, later in zip(marks, marks[1:]))
    return {"expected": expected, "received": len(saved), "late": len(inside) - len(saved),
            "missing": expected - len(inside),
            "bad": sum("bad_data" in each["flags"] for each in saved),
            "unlocked": sum("unlocked" in each["flags"] for each in saved),
            "longest_gap": pytest.approx(longest / SECOND * (longest > 1.5 * period), abs=1e-6)}


def send(cluster: Cluster, records: list[Record], *args: str) -> list[Record]:
    answers = write(cluster, *records, args=args)
    assert all(each["status"] in ("saved", "late") for each in answers), answers[:3]
    return [each | {"status": answer["status"]} for each, answer in zip(records, answers)]


def test_an_archive_through_each_interface(cluster: Cluster) -> None:
    chance, end = random.Random(5), START + 40 * SECOND
    due = {"on the second": [START + n * SECOND // 30 for n in range(-9, 1201)],
           "in microseconds": [START + round(n * 1e6 / 30) * 1000 for n in range(-9, 1201)],
           "off the grid": [START + 31 * MS + n * SECOND // 30 for n in range(-9, 1200)],
           "newcomer": [START + n * SECOND // 30 for n in range(500, 1201)],
           "dies": [START + n * SECOND // 30 for n in range(-9, 1201)]}
    cluster("dataset", "create", "d", "--archive")
    sent = {}
    for place, (name, times) in enumerate(due.items()):
        cluster("sensors", name, "--add", "v,stuck", "--rate", 30, "--dataset", "d",
                *(("--tag", f"substation={'north' if place < 2 else 'south'}") * (place < 4)))
        kept = [at for n, at in enumerate(times[:400] if name == "dies" else times)
                if n == 0 or name == "on the second" or chance.random() > 0.01 * place]
        sent[name] = send(cluster, reports(name, kept, chance), "--dataset", "d")
    cluster("sensors", "breaker", "--add", "open:bool", "--dataset", "d")
    send(cluster, [{"sensor": "breaker", "time": f"@{START + n * SECOND}", "values": {"open": True}}
                   for n in (1, 2)], "--dataset", "d")
    cluster("dataset", "finish", "d")

    read = "quality", f"@{START + 1500 * MS}", f"@{end - 700 * MS}", "--dataset", "d"
    whole, stepped = rows(cluster, *read), rows(cluster, *read, "--every", "10s")
    assert (len(whole), len(stepped), whole[0]["sensor"]) == (6, 23, "dies")
    assert [each["good_percent"] for each in whole] == sorted(e["good_percent"] for e in whole)
    for row in whole + stepped:
        name = row["sensor"]
        if name == "breaker":
            assert (row["expected"], row["good_percent"], row["flat"]) == (None, 100, [])
            continue
        truth = counted(due[name], sent[name], nanos(row["from"]), nanos(row["to"]), SECOND / 30)
        assert {key: row[key] for key in truth} == truth, row
        assert row["good_percent"] == 100 * (row["received"] - row["bad"]) / row["expected"]
        assert row["flat"] == ["stuck"] * (row["received"] > 0)

    by_site = {row["substation"]: row for row in rows(cluster, *read, "--by", "substation")}
    north = [row for row in whole if row["sensor"] in list(due)[:2]]
    assert [by_site[name]["sensors"] for name in ("north", "south", "")] == [2, 2, 2]
    assert all(by_site["north"][key] == sum(row[key] for row in north) for key in COUNTS)
    assert by_site["north"]["flat"] == ["on the second/stuck", "in microseconds/stuck"]

    site, span = Site(cluster), {"t0": read[1], "t1": read[2], "dataset": "d"}
    served = site.get("quality", 200, **span, every="10s")
    assert list(map(json.loads, served.splitlines())) == stepped
    printed = list(csv.DictReader(io.StringIO(cluster(*read, "--format", "csv").stdout)))
    assert [row["expected"] for row in printed] == [str(row["expected"] or "") for row in whole]
    assert cluster(*read).stdout.splitlines()[1].startswith("dies ")
    table = ff.connect(cluster.file).quality(read[1], read[2], dataset="d", every="10s").to_numpy()
    for key in ("sensor", "good_percent", "longest_gap", *COUNTS):
        assert table[key].tolist() == [row[key] for row in stepped], key

    assert "tag 'bay'" in cluster(*read, "--by", "bay", expect=None).stderr
    cluster(*read, "--every", "0s", expect=2)
    assert "sensors times windows" in cluster(*read, "--every", "100us", expect=2).stderr
    site.get("quality", 400, **span, derive="x = v")
    assert not rows(cluster, "quality", read[1], read[1], "--dataset", "d")


def test_backlogs_and_moves_and_what_the_rollups_keep(cluster: Cluster) -> None:
    chance, period = random.Random(7), 20 * MS
    cluster("dataset", "set", "live", "--lateness", "2s", "--rollup", "100ms")
    cluster("sensors", "a", "b", "--add", "v,stuck", "--rate", 50)
    start = time.time_ns() // (100 * MS) * (100 * MS) - SECOND
    due = range(start + period, start + 3 * SECOND + 1, period)
    sent: dict[str, list[Record]] = {"a": [], "b": []}
    held_back = []
    for part in range(3):
        time.sleep(max(0, (due[50 * part + 49] - time.time_ns()) / SECOND))
        for name, own in sent.items():
            records = reports(name, due[50 * part:50 * part + 50], chance)
            held_back += records[10:25]
            own += send(cluster, records[:10] + records[28:])
        if part < 2:
            cluster("sensors", "a", "--move-to", 1 - group_of(cluster, "a"))
    read = "quality", f"@{start}", f"@{due[-1]}"
    before = rows(cluster, *read)
    revision = cluster.json("at", read[2], "--with-late", "--json", "--wait", "60s")["revision"]
    for each in send(cluster, held_back + held_back[:3])[:-3]:
        sent[each["sensor"]].append(each)
    report = rows(cluster, *read)
    for row in report:
        truth = counted(due, sent[row["sensor"]], start, due[-1], period)
        assert truth["late"] >= 45 and truth["missing"] == 9
        truth["longest_gap"] = pytest.approx(truth["longest_gap"].expected, abs=period / SECOND)
        assert {key: row[key] for key in truth} == truth
    assert len(report) == 2 and rows(cluster, *read, "--revision", revision) == before

    cluster("dataset", "set", "live", "--retention", "3s", "--yes")
    eventually(lambda: digests(cluster, shifted(read[2], 100 * MS)) == [EXPIRED] * 3)
    assert sorted(rows(cluster, *read), key=lambda row: str(row["sensor"])) == [
        row | {"unlocked": None, "longest_gap": None}
        for row in sorted(report, key=lambda row: str(row["sensor"]))]
