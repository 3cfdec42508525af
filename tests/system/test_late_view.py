"""The view with late records: its revisions, the notices beside final answers, and amending."""

import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site

MS = 1_000_000


def write(cluster: Cluster, *records: dict[str, Any]) -> list[str]:
    done = cluster.run("write", input="\n".join(map(json.dumps, records)), expect=None)
    return [json.loads(line)["status"] for line in done.stdout.splitlines()]


def late(sensor: str, at: int, seq: int, **values: object) -> dict[str, Any]:
    return {"sensor": sensor, "time": f"@{at}", "session": 7, "seq": seq, "values": values}


def lines(text: str | bytes) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def shown(picture: Any) -> dict[str, tuple[object, bool]]:
    return {r["sensor"]: (r["values"]["tripped"], "late" in r["flags"]) for r in picture["records"]}


@pytest.fixture
def fault(cluster: Cluster) -> int:
    """Returns an instant. North tripped just before it and south later, but north was cut off."""
    write(cluster, *({"sensor": name, "values": {"tripped": False}} for name in ("north", "south")))
    time.sleep(0.02)
    at = time.time_ns()
    write(cluster, {"sensor": "south", "values": {"tripped": True}})
    cluster("at", "now", "--wait", "60s")
    return at


def test_late_records_change_only_the_view_that_asks_for_them(cluster: Cluster, fault: int) -> None:
    span = (f"@{fault - 10 * MS}", f"@{time.time_ns()}", "--wait", "60s", "--json")
    reads = [("at", f"@{fault}", "--json"), ("range", *span), ("summary", *span), ("events", *span)]
    before = [cluster(*read) for read in reads]
    assert not any("--with-late" in done.stderr for done in before)
    first = cluster.json(*reads[0], "--with-late", "--wait", "60s")
    assert shown(first) == {"north": (False, False), "south": (False, False)}

    assert write(cluster, late("north", fault - MS, 1, tripped=True)) == ["late"]
    second = cluster.json(*reads[0], "--with-late", "--wait", "60s")
    assert shown(second) == {"north": (True, True), "south": (False, False)}
    assert second["revision"] > first["revision"]
    for read, earlier in zip(reads, before):
        now = cluster(*read)
        assert now.stdout == earlier.stdout
        assert "north" in now.stderr and "--with-late" in now.stderr
    assert "--with-late" not in cluster(*reads[0], "--sensors", "south").stderr

    ranged, summed, events = (lines(cluster(*read, "--with-late").stdout) for read in reads[1:])
    assert [(r["sensor"], r["flags"].count("late")) for r in ranged] == [("north", 1), ("south", 0)]
    assert {row["sensor"] for row in summed} == {"north", "south"}
    assert [event["sensor"] for event in events] == ["north", "south"]
    assert [event["sensor"] for event in lines(before[3].stdout)] == ["south"]

    cluster.wipe(1)
    cluster.wipe(4)
    cluster.up()
    for old in (first, second):
        for replica in range(3):
            assert old == cluster.json(*reads[0], "--with-late", "--revision", old["revision"],
                                       "--replica", replica, "--wait", "60s")


def test_a_wrong_revision_is_refused_with_its_cause(cluster: Cluster, fault: int) -> None:
    at = ("at", f"@{fault}", "--with-late", "--revision")
    assert "yesterdayish" in cluster(*at, "yesterdayish", expect=2).stderr
    assert "revision" in cluster(*at, "now+1h", "--wait", "0", expect=3).stderr
    assert "--with-late" in cluster("late", "--with-late", expect=2).stderr
    assert "--with-late" in cluster("watch", "--with-late", expect=2).stderr


def test_http_and_python_give_the_same_view(cluster: Cluster, fault: int) -> None:
    write(cluster, late("north", fault - MS, 1, tripped=True))
    site = Site(cluster)
    body = site.get("at", t=f"@{fault}", with_late=1, wait="60s")
    revision = json.loads(body)["revision"]
    assert body == cluster("at", f"@{fault}", "--json", "--with-late", "--revision", revision,
                           text=False).stdout
    assert site.headers("at", t=f"@{fault}")["Freezeframe-Sensors-With-Late-Records"] == "1"
    span = {"t0": f"@{fault - 10 * MS}", "t1": f"@{fault}"}
    assert site.headers("range", **span)["Freezeframe-Sensors-With-Late-Records"] == "1"
    assert site.headers("range", **span, revision=revision)["Freezeframe-Revision"] == revision

    store = ff.connect(cluster.file)
    final = store.at(fault)
    assert final.revision is None and final.sensors_with_late_records == ["north"]
    picture = store.at(fault, with_late=True, wait="60s")
    assert picture.to_pandas()["tripped"].tolist() == [True, False]
    records = store.range(fault - 10 * MS, fault, revision=picture.revision)
    assert records.revision == picture.revision
    assert records.to_numpy()["flags"].tolist() == [1 << 7]
    assert len(store.summary(fault - 10 * MS, fault, with_late=True)) == 1
    assert len(store.events(fault - 10 * MS, fault, with_late=True)) == 1


def csv_file(path: Path, start: int, values: list[object]) -> Path:
    rows = (f"{start + i * MS},{value}\n" for i, value in enumerate(values))
    path.write_text("time,amps\n" + "".join(rows))
    return path


def test_a_file_amends_a_live_dataset_once(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(tls=True)
    cluster("dataset", "set", "live", "--lateness", "2s")
    start = time.time_ns()
    saved = {"sensor": "meter", "time": f"@{start + 2 * MS}", "session": 0, "seq": 1,
             "values": {"amps": 2.0}}
    assert write(cluster, saved) == ["saved"]
    span = (f"@{start - 1}", f"@{start + 10 * MS}", "--wait", "60s", "--json")
    final = cluster("range", *span).stdout
    files = [csv_file(tmp_path / f"{name}.csv", start, [0, 1, 2.5, 3]) for name in ("meter", "dfr")]

    report = cluster.json("import", *files, "--amend", "live", "--json")
    assert (report["rows"], report["already_saved"]) == (8, 1)
    assert any("other values" in note for note in report["notes"])
    assert any("'dfr' was no sensor" in note for note in report["notes"])
    assert cluster("range", *span).stdout == final
    view = cluster("range", *span, "--with-late", "--revision", report["revision"]).stdout
    meter = [r for r in lines(view) if r["sensor"] == "meter"]
    assert [(r["values"]["amps"], "late" in r["flags"]) for r in meter] == [
        (0, True), (1, True), (2, False), (3, True)]
    assert len(lines(cluster("range", *span, "--with-late", "--sensors", "d*").stdout)) == 4

    assert "Added 0 rows" in cluster("import", *files, "--amend", "live").stdout
    assert cluster("range", *span, "--with-late").stdout == view
    # The sensor's own count goes on from where it was.
    assert write(cluster, saved | {"seq": 2, "time": f"@{time.time_ns()}"}) == ["saved"]


def test_a_file_that_cannot_amend_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    write(cluster, {"sensor": "meter", "values": {"volts": 1.0}})
    now = time.time_ns()
    good = csv_file(tmp_path / "dfr.csv", now - 10 * MS, [1])
    other_channels = csv_file(tmp_path / "meter.csv", now - 10 * MS, [1])
    ahead = csv_file(tmp_path / "ahead.csv", now + 3600_000 * MS, [1])
    for bad, cause in ((other_channels, "does not match sensor"), (ahead, "still to come")):
        done = cluster("import", good, bad, "--amend", "live", expect=None)
        assert done.returncode != 0 and cause in done.stderr
    assert "dfr" not in cluster("sensors").stdout
    cluster("import", good, "--dataset", "old")
    assert "is an archive" in cluster("import", good, "--amend", "old", expect=8).stderr
    cluster("import", good, "--amend", "live", "--dataset", "old", expect=2)
    cluster("import", good, expect=2)
