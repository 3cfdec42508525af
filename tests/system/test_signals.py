"""Stored aliases and descriptions, and reads that follow a device through its sensors."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from gateways import MakeDevice, listing
from harness import Cluster
from pmu import Layout
from python_package import freezeframe as ff
from served import Site, TlsSite
from site_gateway import Gateway
from test_retired_devices import await_records
from triggering import add, await_firings, pulse
from usage import MS, SECOND, MakeCluster, nanos, now, picture, rows, save, write

START = 1_700_000_000 * SECOND
SPAN = f"@{START}", f"@{START + 6 * SECOND}", "--dataset", "d"


def report(cluster: Cluster, count: int) -> str:
    answers = write(cluster, *({"sensor": f"SUB{n}", "values": {
        f"B{n}_V.mag": count, f"B{n}_V.angle": 0.5, "hz": 60}} for n in (1, 2)))
    assert [each["status"] for each in answers] == ["saved"] * 2
    return str(max(each["stamp"] for each in answers))


def test_reads_take_a_stored_alias_from_then_on(trio: Cluster, tmp_path: Path) -> None:
    def add_sensor(n: int) -> None:
        trio("sensors", f"SUB{n}", "--add", f"hz,B{n}_V.mag:int16*0.5,B{n}_V.angle", "--tag", "a=b")

    def names(at: str, *options: str) -> list[list[str]]:
        return [list(each["values"]) for each in picture(trio, at, *options)]

    for n in (1, 2):
        add_sensor(n)
    start, before = now(), report(trio, 10)
    earlier = trio("range", start, before, "--channels", "B*", "--json", "--wait", "60s").stdout
    trio("export", start, before, "--bundle", tmp_path / "earlier")
    stored = rows_of(trio("channels", "SUB*", "*_V", "--alias", "V", "--description", "Bus, 1",
                          "--json").stdout)
    assert [(each["alias"], each["description"]) for each in stored] == [
        ("V.mag", "Bus, 1"), ("V.angle", "Bus, 1")] * 2
    add_sensor(1)  # A writer's tags leave the notes.
    end = report(trio, 20)

    assert trio("range", start, before, "--channels", "B*", "--json").stdout == earlier
    trio("verify", "--bundle", tmp_path / "earlier")
    assert names(end) == names(before, "--current-names") == [["hz", "V.mag", "V.angle"]] * 2
    assert names(end, "--own-names") == names(before)
    assert names(end, "--alias", "U=B1_V") == [["hz", "U.mag", "U.angle"], names(end)[1]]
    for read in ("range", "summary"):
        options = "--channels", "V.mag", "--channels", "x", "--derive", 'x = 2 * "V.mag"'
        for some in options[:2], options:
            assert rows(trio, read, start, end, *some) == rows(
                trio, read, start, end, *some, "--own-names", "--alias", "V=*_V") != []
    assert len(rows(trio, "events", start, end, "--where", "V.mag > 7")) == 2
    trio("export", start, end, "--own-names", "--bundle", tmp_path / "later")
    trio("verify", "--bundle", tmp_path / "later")

    store = ff.connect(trio.file, warn=False)
    given = [each["values"]["V.mag"] for each in rows(trio, "range", start, end)]
    assert store.range(start, end, channels="V.mag").to_numpy()["V.mag"].tolist() == given
    assert store.range(start, before, channels="B1_V.mag").to_numpy()["B1_V.mag"] == given[:1]
    assert store.sensors("SUB1")[0].aliases == {"B1_V.mag": "V.mag", "B1_V.angle": "V.angle"}
    assert store.sensors("SUB1").table()["description"].tolist() == [None, "Bus, 1", "Bus, 1"]
    site = Site(trio)
    [listed] = json.loads(site.get("sensors", sensors="SUB2"))["sensors"]
    assert listed["tags"] == {"a": "b"} and listed["channels"][1]["name"] == "B2_V.mag"
    assert (listed["channels"][1]["alias"], listed["channels"][1]["description"]) == (
        "V.mag", "Bus, 1")
    assert b"V.mag" in site.get("at", t=end, channels="V.mag")

    for wrong in (("SUB*", "*.*", "--alias", "x"), ("SUB2", "hz", "--alias", "V.mag"),
                  ("SUB1", "hz", "--alias", "B1_V.mag"), ("SUB1", "none", "--alias", "x"),
                  ("none", "hz", "--alias", "x"), ("SUB1", "--alias", "x"),
                  ("SUB1", "hz", "--description", "x" * 2000)):
        assert trio("channels", *wrong, expect=None).returncode != 0, wrong
    trio("channels", "SUB*", "*_V", "--alias", "")
    assert names(report(trio, 30)) == names(before) and names(end)[0][1] == "V.mag"


def rows_of(text: str | bytes) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def test_an_alias_takes_no_channel_from_a_read_that_names_it(trio: Cluster) -> None:
    start = now()
    for name in "a", "b":
        save(trio, name, 1)
    feed = "changes", "--channels", "v"
    cursor = rows(trio, *feed, "--from", start, "--to", now())[-1]["cursor"]
    trio("channels", "a", "v", "--alias", "volts")
    end = max(save(trio, name, 9) for name in "ab")

    fed = rows(trio, *feed, "--cursor", cursor, "--to", end)
    assert [(each["sensor"], each["values"]) for each in fed if "sensor" in each] == [
        ("a", {"v": 9}), ("b", {"v": 9})]
    for options, values in ((("--channels", "v"), {"v": 9}), (("--channels", "?"), {"v": 9}),
                            (("--derive", "x = 2*v"), {"v": 9, "x": 18})):
        assert [each["values"] for each in picture(trio, end, *options)] == [values] * 2
    assert [each["values"] for each in picture(trio, end, "--channels", "v*")] == [
        {"volts": 9}, {"v": 9}]
    for where in "v > 5", "abs(v) > 5":
        assert [each["sensor"] for each in rows(trio, "events", start, end, "--where", where)] == [
            "a", "b"]
    store = ff.connect(trio.file, warn=False)
    matrix = store.matrix(end, nanos(end) + 2 * MS, "v", 1000, wait="60s")
    assert matrix.values.tolist() == [[9, 9]] * 2


def test_an_alias_does_not_stop_a_trigger(trio: Cluster) -> None:
    save(trio, "meter", 0)
    add(trio, "v > 5", "0s", "0s")
    trio("channels", "meter", "v", "--alias", "volts")
    await_firings(trio, [pulse(trio, "meter")])


def fill(cluster: Cluster) -> None:
    """North gains a channel after 2 s, is silent for 0.5 s at 4 s, and then has only that one."""
    cluster("dataset", "create", "d", "--archive")
    device = {"device": "tcp://north.example:4712"}
    parts = [("North", {"hz": "float32"}, device, range(1, 21)),
             ("North~2", {"v": "float32", "hz": "float32"}, {**device, "follows_sensor": "0"},
              range(21, 41)),
             ("North~3", {"v": "float32"}, {**device, "follows_sensor": "1"}, range(46, 61)),
             ("South", {"hz": "float32"}, {"bay": "1"}, range(1, 61))]
    with ff.connect(cluster.file).writer(dataset="d") as writer:
        for name, channels, tags, numbers in parts:
            writer.declare(name, channels, rate=10, tags=tags)
            writer.append_many(name, {each: np.array(numbers, "f4") for each in channels},
                               time=START + 100 * MS * np.array(numbers))
    cluster("dataset", "finish", "d")


def test_each_read_follows_a_device(cluster: Cluster) -> None:
    def follow(read: str, *options: object) -> list[Any]:
        return rows(cluster, read, *SPAN, "--sensors", "North", "--follow-devices", *options)

    fill(cluster)
    alone = cluster("range", *SPAN, "--sensors", "North", "--json")
    assert len(alone.stdout.splitlines()) == 20 and "--follow-devices adds: North" in alone.stderr
    assert "successor" not in cluster("range", *SPAN, "--sensors", "North*").stderr
    assert [(each["sensor"], each["values"]["hz"]) for each in follow("range", "--channels", "hz")
            ] == [("North", n) for n in range(1, 41)]
    for seconds, values in (1, {"hz": 10}), (3, {"v": 30, "hz": 30}), (5, {"v": 50}):
        shown = picture(cluster, f"@{START + seconds * SECOND}", *SPAN[2:], "--follow-devices")
        assert [(each["sensor"], each["values"]) for each in shown] == [
            ("North", values), ("South", {"hz": 10 * seconds})]
    for derive in (), ("--derive", "x = 2 * hz"):
        hz, *derived = follow("summary", "--channels", "hz", *derive)
        assert [each["mean"] for each in derived] == [41] * len(derive[1:])
        assert (hz["sensor"], hz["count"], hz["mean"], hz["max"]) == ("North", 40, 20.5, 40)
    assert [each["count"] for each in follow("summary", "--every", "3s", "--channels", "hz")
            ] == [10, 30]
    [gap] = follow("gaps")
    assert (gap["sensor"], gap["from"][17:21], gap["to"][17:21]) == ("North", "24.0", "24.6")
    assert [each["sensor"] for each in follow("events", "--where", "hz > 30")] == ["North"]
    [row] = follow("quality")
    assert (row["expected"], row["received"], row["longest_gap"]) == (60, 55, 0.6)
    assert [(each["sensor"], each["expected"], each["missing"])
            for each in rows(cluster, "quality", *SPAN, "--sensors", "North*")] == [
        ("North", 20, 0), ("North~2", 20, 0), ("North~3", 15, 0)]
    assert rows(cluster, "quality", *SPAN, "--sensors", "North")[0]["expected"] == 20

    store, (t0, t1) = ff.connect(cluster.file), SPAN[:2]
    with pytest.warns(ff.DataWarning) as warned:
        store.range(t0, t1, dataset="d", sensors="North")
    assert any("`follow_devices` adds: North" in str(each.message) for each in warned)
    store = ff.connect(cluster.file, warn=False)
    frame = store.range(t0, t1, dataset="d", follow_devices=True, order="stored").to_pandas()
    assert frame.sensor.value_counts().to_dict() == {"North": 55, "South": 60}
    for channel in "hz", "v":
        matrix = store.matrix(t0, t1, channel, 10, dataset="d", sensors="North",
                              follow_devices=True)
        due = range(1, 42) if channel == "hz" else [*range(21, 42), *range(46, 61)]
        assert matrix.sensors == ["North"] and np.array_equal(
            matrix.values[:, 0], [(40 if n == 41 else n) if n in due else np.nan
                                  for n in range(1, 61)], equal_nan=True)

    site, query = Site(cluster), {"t0": t0, "t1": t1, "dataset": "d", "sensors": "North"}
    assert site.headers("range", **query)["Freezeframe-Sensors-With-Successors"] == "1"
    assert rows_of(site.get("range", 200, **query, follow_devices=1)) == follow("range")
    site.get("export", 400, **query, follow_devices=1)

    cluster("channels", "North", "hz", "--alias", "f", *SPAN[2:])
    assert len(follow("range", "--channels", "f", "--current-names")) == 40


def test_the_quality_of_a_device_that_returns_to_an_earlier_sensor(trio: Cluster) -> None:
    trio("dataset", "create", "d", "--archive")
    device = {"device": "tcp://north.example:4712"}
    fast = [*range(20, 1001, 20), *range(4020, 5001, 20), *range(5200, 6001, 20)]
    with ff.connect(trio.file).writer(dataset="d") as writer:
        for name, rate, tags, times in (
                ("North", 50, device, fast),
                ("North~2", 10, {**device, "follows_sensor": "0"}, [*range(2000, 4001, 100)])):
            writer.declare(name, {"hz": "float32"}, rate=rate, tags=tags)
            writer.append_many(name, {"hz": np.array(times, "f4")},
                               time=START + MS * np.array(times))
    trio("dataset", "finish", "d")
    [row] = rows(trio, "quality", *SPAN, "--follow-devices")
    assert (row["received"], row["missing"], row["longest_gap"]) == (162, 49 + 9, 1)
    report = rows(trio, "quality", f"@{START + 1500 * MS}", *SPAN[1:], "--follow-devices",
                  "--every", "1s")
    assert [each["missing"] for each in report] == [24, 0, 0, 0, 9]


def test_a_guest_follows_only_a_device_that_is_all_its_own(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    fill(cluster)
    cluster("cert", "all", "--role", "reader", "--sensors", "North*")
    cluster("cert", "later", "--role", "reader", "--sensors", "North~2")
    site, query = TlsSite(cluster), {"t0": SPAN[0], "t1": SPAN[1], "dataset": "d"}
    status, body = site.ask("all", "range", **query, sensors="North", follow_devices=1)
    assert (status, [each["sensor"] for each in rows_of(body)]) == (200, ["North"] * 55)
    assert site.ask("later", "range", **query, follow_devices=1)[0] == 400
    assert site.ask("all", "quality", **query, by="device")[0] == 400


def test_a_pmu_that_gains_a_channel(trio: Cluster, make_device: MakeDevice) -> None:
    device, start = make_device(), now()
    gateway = Gateway(trio, listing(device))
    await_records(trio, "North")
    trio("channels", "North", "frequency", "--alias", "f")
    gateway.stop()
    device.state = (Layout(analogs=1), 0)
    Gateway(trio, listing(device))
    await_records(trio, "North~2")
    # On a busy machine a test's own device stalls, and its frames are rightly late.
    end = now()
    view = "--revision", rows(trio, "at", end, "--with-late")[0]["revision"]
    joined = rows(trio, "range", start, end, *view, "--sensors", "North", "--follow-devices",
                  "--channels", "f")
    apart = rows(trio, "range", start, end, *view, "--own-names", "--channels", "frequency")
    assert {each["sensor"] for each in apart} == {"North", "North~2"}
    assert [(each["sensor"], each["stamp"], each["values"]) for each in joined] == [
        ("North", each["stamp"], {"f": each["values"]["frequency"]}) for each in apart]
    assert "successor" in trio("at", end, "--sensors", "North").stderr
