"""`import` and `export`, on files that the tests make."""

import contextlib
import json
import os
from pathlib import Path
from typing import Any

from harness import Cluster, eventually
from pmu import RATE, Layout

START = 1_509_950_000_799_999_969
ALL_TIME = ("1990-01-01T00:00:00Z", "2030-01-01T00:00:00Z")


def table(path: Path, rows: range, header: str = ",L1-Mag [Vrms],Sag [-]") -> Path:
    path.parent.mkdir(exist_ok=True)
    lines = (f"{START + row * 8_333_333},{row / 7!r},{row % 2 == 1}\n" for row in rows)
    path.write_text(header + "\n" + "".join(lines))
    return path


def records(cluster: Cluster, dataset: str) -> list[Any]:
    done = cluster("range", *ALL_TIME, "--dataset", dataset, "--json", "--wait", "60s")
    return [json.loads(line) for line in done.stdout.splitlines()]


def stored_bytes(cluster: Cluster) -> int:
    blocks = 0
    for path in cluster.dir.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # The nodes rename files as they run.
            blocks += path.stat().st_blocks if path.is_file() else 0
    return blocks * 512


def test_a_picture_has_the_files_values_for_ever(cluster: Cluster, tmp_path: Path) -> None:
    files = [table(tmp_path / "north.csv", range(100)),
             table(tmp_path / "south.csv", range(99, 0, -3))]
    cluster("import", *files, "--dataset", "sag")
    read = ("at", f"@{START + 50 * 8_333_333}", "--dataset", "sag", "--wait", "60s")
    assert [(row["sensor"], row["values"]) for row in cluster.json(*read, "--json")["records"]] == [
        ("north", {"L1-Mag [Vrms]": 50 / 7, "Sag [-]": False}),
        ("south", {"L1-Mag [Vrms]": 48 / 7, "Sag [-]": False})]
    before = cluster(*read, "--format", "raw", text=False).stdout
    cluster.down()
    cluster.up()
    for replica in range(3):
        assert cluster(*read, "--format", "raw", "--replica", replica, text=False).stdout == before
    assert "--keep-open" in cluster("import", *files, "--dataset", "sag", expect=8).stderr
    assert "live" in cluster("import", *files, "--dataset", "live", expect=8).stderr


def test_rows_that_share_a_time_are_all_kept_in_order(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "phases.csv"
    path.write_text("Time;v;state\n" + "".join(
        f"25.11.2017 10:00:0{row % 2};{row},5;=Zu\n" for row in range(6)))
    report = cluster("import", path, "--dataset", "a", "--tz", "Europe/Berlin").stdout
    assert "4 rows share a time" in report and "Europe/Berlin" in report
    rows = records(cluster, "a")
    assert [row["values"]["v"] for row in rows] == [0.5, 2.5, 4.5, 1.5, 3.5, 5.5]
    assert rows[0]["stamp"] == "2017-11-25T09:00:00.000000000Z"
    assert rows[0]["values"]["state"] == "=Zu"
    assert ",'=Zu" in cluster("range", *ALL_TIME, "--dataset", "a", "--format", "csv").stdout


def test_a_bad_file_leaves_the_archive_as_it_was(cluster: Cluster, tmp_path: Path) -> None:
    good, bad = table(tmp_path / "good.csv", range(5)), table(tmp_path / "bad.csv", range(5))
    bad.write_text(bad.read_text() + f"{START},oops,True\n")
    assert "bad.csv: line 7" in cluster("import", good, bad, "--dataset", "event", expect=1).stderr
    assert "event" not in cluster("dataset", "list").stdout

    kept = table(tmp_path / "kept.csv", range(10, 20))
    cluster("import", kept, "--dataset", "event", "--keep-open")
    cluster("at", f"@{START}", "--dataset", "event", "--wait", "0", expect=3)
    cluster("import", good, bad, "--dataset", "event", expect=1)
    renamed = table(tmp_path / "other" / "kept.csv", range(5), header="t,volts,Sag [-]")
    assert "no channel" in cluster("import", good, renamed, "--dataset", "event", expect=1).stderr
    cluster("import", table(tmp_path / "kept.csv", range(10)), "--dataset", "event")
    rows = records(cluster, "event")
    assert [(row["sensor"], row["values"]["L1-Mag [Vrms]"]) for row in rows] == [
        ("kept", row / 7) for row in range(20)]


def test_a_rerun_after_a_kill_doubles_nothing(cluster: Cluster, tmp_path: Path) -> None:
    first = table(tmp_path / "first.csv", range(20_000))
    second = table(tmp_path / "second.csv", range(300_000))
    cluster("import", first, "--dataset", "torn", "--keep-open")
    before = stored_bytes(cluster)
    importer = cluster.spawn("import", first, second, "--dataset", "torn", "--keep-open")
    eventually(lambda: importer.poll() is not None or stored_bytes(cluster) > before + 3_000_000)
    importer.kill()
    report = cluster.json("import", first, second, "--dataset", "torn", "--json")
    assert report["rows"] == 320_000 and report["already_saved"] >= 20_000

    cluster("import", first, second, "--dataset", "whole")
    torn, whole = (cluster.json("digest", ALL_TIME[1], "--dataset", name, "--json")
                   for name in ("torn", "whole"))
    assert torn["records"] == 320_000 and torn["digest"] == whole["digest"]


def test_an_interrupted_import_keeps_its_archive_open(cluster: Cluster, tmp_path: Path) -> None:
    long = table(tmp_path / "long.csv", range(1_000_000))
    cluster("dataset", "create", "torn", "--archive")
    before = stored_bytes(cluster)
    importer = cluster.spawn("import", long, "--dataset", "torn")
    while importer.poll() is None and stored_bytes(cluster) < before + 1_000_000:
        pass
    importer.kill()
    assert importer.wait() != 0
    cluster.down()
    cluster.up()
    other = table(tmp_path / "other.csv", range(10))
    assert "long.csv" in cluster("import", other, "--dataset", "torn", expect=8).stderr
    assert "long.csv" in cluster("dataset", "finish", "torn", expect=8).stderr
    cluster("import", table(long, range(1_000_005)), "--dataset", "torn")
    digest = cluster.json("digest", ALL_TIME[1], "--dataset", "torn", "--json", "--wait", "60s")
    assert digest["records"] == 1_000_015


def test_a_file_that_has_grown_adds_only_its_new_rows(cluster: Cluster, tmp_path: Path) -> None:
    log, export = tmp_path / "log.csv", tmp_path / "export.csv"
    log.write_text("time,v\n")
    rows = [(3, 0), (5, 1), (5, 2), (4, 3), (5, 4), (1, 5), (5, 4), (9, 6)]
    for number, (second, value) in enumerate(rows):
        log.write_text(log.read_text() + f"2020-01-01T00:00:0{second}Z,{value}\n")
        report = cluster.json("import", log, "--dataset", "a", "--keep-open", "--json")
        assert (report["rows"], report["already_saved"]) == (number + 1, number)

    cluster("import", table(export, range(20, 10, -1)), "--dataset", "a", "--keep-open")
    shrunk = cluster("import", table(export, range(11, 15)), "--dataset", "a", expect=8)
    assert "export.csv" in shrunk.stderr
    cluster("import", table(export, range(30, 0, -1)), "--dataset", "a")
    stored = records(cluster, "a")
    assert [row["values"]["L1-Mag [Vrms]"] for row in stored[:30]] == [n / 7 for n in range(1, 31)]
    assert [row["values"]["v"] for row in stored[30:]] == [5, 0, 3, 1, 2, 4, 4, 6]


def test_an_import_goes_on_when_replicas_die(cluster: Cluster, tmp_path: Path) -> None:
    path = table(tmp_path / "long.csv", range(300_000))
    cluster("import", path, "--dataset", "calm")
    cluster("dataset", "create", "rough", "--archive")
    before = stored_bytes(cluster)
    importer = cluster.spawn("import", path, "--dataset", "rough")
    eventually(lambda: importer.poll() is not None or stored_bytes(cluster) > before + 1_000_000)
    cluster.kill(0)
    cluster.kill(3)
    assert importer.wait() == 0, importer.communicate()
    cluster.up()
    calm = cluster.json("digest", ALL_TIME[1], "--dataset", "calm", "--json")["digest"]
    cluster("verify", ALL_TIME[1], calm, "--dataset", "rough", "--wait", "60s")


def test_a_capture_exported_as_comtrade_imports_the_same(cluster: Cluster, tmp_path: Path) -> None:
    layout = Layout(station="../North", analogs=1)
    numbers = [1_509_950_000 * RATE + step for step in (0, 1, 2, 7)]
    capture = tmp_path / "capture.bin"
    capture.write_bytes(layout.config() + b"".join(map(layout.data, numbers)))
    cluster("import", capture, "--dataset", "heard")
    heard = records(cluster, "heard")
    assert [(row["sensor"], row["values"]["VA.mag"]) for row in heard] == [
        ("../North", number % 0x10000) for number in numbers]

    export = ("export", *ALL_TIME, "--dataset", "heard", "--out", tmp_path / "out")
    cluster(*export)
    assert "exists already" in cluster(*export, expect=8).stderr
    cluster("import", *(tmp_path / "out").iterdir(), "--dataset", "again")
    assert [(row["stamp"], row["values"]) for row in records(cluster, "again")] == [
        (row["stamp"], row["values"]) for row in heard]


def test_an_import_that_another_has_overtaken_stores_no_row_twice(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    early, later = (tmp_path / folder / "log.csv" for folder in ("early", "later"))
    for file, count in (early, 10), (later, 30):
        file.parent.mkdir()
        table(file, range(count))
    cluster("dataset", "create", "a", "--archive")
    os.mkfifo(slow := tmp_path / "slow.csv")
    overtaken = cluster.spawn("import", later, slow, "--dataset", "a", "--keep-open")
    with open(slow, "w") as pipe:  # It has its catalogue by now.
        cluster("import", early, "--dataset", "a", "--keep-open")
        pipe.write("time,v\n2020-01-01T00:00:00Z,1\n")
    if overtaken.wait() != 0:
        assert overtaken.returncode == 8, overtaken.communicate()
        cluster("import", later, "--dataset", "a", "--keep-open")
    cluster("dataset", "finish", "a")
    assert sum(row["sensor"] == "log" for row in records(cluster, "a")) == 30
