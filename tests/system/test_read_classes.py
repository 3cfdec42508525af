"""A slow class delays no read of named sensors, nor any that the dataset's read classes cover."""

import json

import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import Site
from test_classes import SLOW, set_slow, shown
from test_notices import warnings_of
from usage import now, record, rows, save, verdict

LEFT_OUT = "leaves out the class 'slow'"


def near_and_far(cluster: Cluster) -> tuple[str, str]:
    """Gives a span with a record of each. The slow class is not stable in it for an hour."""
    set_slow(cluster, "1h")
    made = now()
    stamp = save(cluster, "near", 1)
    assert verdict(cluster, record("far", 2, time=stamp), *SLOW) == "saved"
    return made, stamp


def test_a_read_of_whole_names_waits_only_for_their_classes(trio: Cluster) -> None:
    span = near_and_far(trio)
    named = "--sensors", "near"
    assert shown(trio, span[1], *named) == shown(trio, "stable", *named) == {"near": 1}
    assert shown(trio, span[1], *named, "--with-late") == {"near": 1}
    for read in ("range", "summary"):
        assert [each["sensor"] for each in rows(trio, read, *span, *named)] == ["near"]
    assert rows(trio, "events", *span, *named) == rows(trio, "gaps", *span, *named) == []
    assert "near" in trio("watch", "--rate", 10, "--count", 2, *named).stdout
    assert ff.connect(trio.file).at(span[1], sensors="near", wait="30s")["v"][0] == 1
    assert b"near" in Site(trio).get("at", t=span[1], sensors="near", wait="30s")


def test_a_read_that_names_no_class_takes_the_read_classes_and_says_so(trio: Cluster) -> None:
    span = near_and_far(trio)
    stamp = span[1]
    site, store = Site(trio), ff.connect(trio.file)
    site.get("at", t=stamp, sensors="near", wait="30s")
    store.at(stamp, sensors="near", wait="30s")
    assert "no class 'slwo'" in trio(
        "dataset", "set", "live", "--read-classes", "default,slwo", expect=1).stderr
    assert trio.json("dataset", "set", "live", "--read-classes", "default",
                     "--json")["read_classes"] == ["default"]
    assert "read_classes" in trio("audit").stdout

    assert shown(trio, stamp) == shown(trio, stamp, "--sensors", "*ar") == {"near": 1}
    assert LEFT_OUT in trio("range", *span, "--wait", "30s").stderr
    assert LEFT_OUT in trio("watch", "--rate", 10, "--count", 2).stderr
    assert LEFT_OUT in trio("changes", "--from", span[0], "--to", span[1], "--wait", "30s").stderr
    assert LEFT_OUT not in trio("at", stamp, "--class", "default", "--wait", "30s").stderr
    # These were connected before.
    eventually(lambda: site.request(f"/v1/at?t={stamp}&wait=0")[0] == 200)
    assert site.headers("at", t=stamp, wait="30s")["Freezeframe-Classes-Left-Out"] == "1"

    def python_warns() -> bool:
        try:
            return LEFT_OUT in " ".join(warnings_of(lambda: store.at(stamp, wait=0)))
        except ff.Unstable:
            return False

    eventually(python_warns)
    # A proof is of all the records.
    trio("digest", stamp, "--wait", 0, expect=3)

    set_slow(trio, "2ms")
    assert shown(trio, stamp, "--sensors", "far") == shown(trio, stamp, *SLOW) == {"far": 2}
    trio("dataset", "set", "live", "--read-classes", "all")
    done = trio("at", stamp, "--json", "--wait", "30s")
    assert LEFT_OUT not in done.stderr and "far" in json.dumps(done.stdout)


def test_so_does_sql(trio: Cluster, capfd: pytest.CaptureFixture[str]) -> None:
    pytest.importorskip("duckdb", reason="Debian has no DuckDB")
    _, stamp = near_and_far(trio)
    trio("dataset", "set", "live", "--read-classes", "default")
    query = f"select sensor from freezeframe_at('{stamp}', wait := '30s')"
    assert ff.connect(trio.file).sql(query).fetchall() == [("near",)]
    assert LEFT_OUT in capfd.readouterr().err
