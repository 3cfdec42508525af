"""Events, summaries of flawed data, units and --channels, in the commands, HTTP and Python."""

import csv
import io
import json
import math
import random
from operator import itemgetter
from typing import Any

import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site

LONG = ("--wait", "60s")
START = 1_600_000_000 * 10**9

Record = dict[str, Any]


def at(millisecond: int) -> str:
    return f"@{START + millisecond * 10**6}"


def archive(cluster: Cluster, records: list[Record], rate: int = 0) -> None:
    """Becomes the default dataset. With a `rate`, "pmu" reports steadily."""
    cluster.run("dataset", "create", "fault", "--archive", "--groups", 2)
    if rate:
        cluster.run("sensors", "pmu", "--dataset", "fault", "--add", "hz:float32,open:bool",
                    "--rate", rate)
    cluster.run("write", "--dataset", "fault", input="\n".join(map(json.dumps, records)))
    cluster.run("dataset", "finish", "fault")


def rows(cluster: Cluster, *args: object) -> list[Record]:
    output = cluster.run(*args, "--dataset", "fault", "--json", *LONG).stdout
    return [json.loads(line) for line in output.splitlines()]


def brief(events: list[Record]) -> list[tuple[str, str, int, bool]]:
    return [(each["sensor"], each["channel"], int(each["stamp"][17:19]) % 40 * 1000
             + int(each["stamp"][20:23]), each["begins"]) for each in events]


def test_a_summary_leaves_out_bad_data_and_averages_angles_as_angles(cluster: Cluster) -> None:
    archive(cluster, [
        {"sensor": "pmu", "time": at(n), "units": {"hz": "Hz", "angle": "rad", "phase": "deg"},
         "flags": ["bad_data"] * (n % 10 == 0),
         "values": {"hz": 0, "angle": 0, "phase": 0} if n % 10 == 0 else
                   {"hz": 60, "angle": 3.1 if n % 10 < 8 else -3.1, "phase": 355 + n % 2 * -350}}
        for n in range(1, 101)])
    cells = {each["channel"]: each for each in rows(cluster, "summary", at(0), at(100))}
    assert [cells["hz"][key] for key in ("count", "bad", "min", "mean", "unit")] == [
        90, 10, 60, 60, "Hz"]
    assert cells["angle"]["mean"] == pytest.approx(math.atan2(5 * math.sin(3.1), 9 * math.cos(3.1)))
    tilt = math.atan(math.tan(math.radians(5)) / 9)
    assert cells["phase"]["mean"] == pytest.approx(math.degrees(tilt))
    only_bad = rows(cluster, "summary", at(9), at(10), "--channels", "hz")
    assert [(each["count"], each["bad"], each["mean"]) for each in only_bad] == [(0, 1, "NaN")]
    table = ff.connect(cluster.file).summary(START, START + 10**8, dataset="fault", channels="a*")
    assert table.to_pandas()[["channel", "bad", "mean"]].values.tolist() == [
        ["angle", 10, cells["angle"]["mean"]]]


def test_every_read_gives_only_the_channels_asked_for(cluster: Cluster) -> None:
    def record(sensor: str, unit: str, **values: Any) -> str:
        units = {"va": unit} if unit else {}
        return json.dumps({"sensor": sensor, "values": values, "units": units})

    lines = [record("Süd", "kV", ia=1, va=230, open=True), record("west", "V", va=230, vb=2),
             record("gate", "", open=True)]
    answers = cluster.run("write", input="\n".join(lines)).stdout.splitlines()
    end = max(json.loads(answer)["stamp"] for answer in answers)
    picture = cluster.json("at", end, "--channels", "v?", "--json", *LONG)["records"]
    assert [(each["sensor"], each["values"], each["units"]) for each in picture] == [
        ("Süd", {"va": 230}, {"va": "kV"}), ("west", {"va": 230, "vb": 2}, {"va": "V"})]
    text = cluster.run("range", "now-1h", end, "--channels", "va", "--format", "csv").stdout
    assert [(row["va [kV]"], row["va [V]"]) for row in csv.DictReader(io.StringIO(text))] == [
        ("230", ""), ("", "230")]
    served = Site(cluster).get("range", t0="now-1h", t1=end, channels="va", format="csv")
    assert served.decode() == text
    watched = cluster.json("watch", "--count", 1, "--every", "1ms", "--sensors", "S?d",
                           "--channels", "open", "--channels", "ia", "--json")
    assert watched["records"][0]["values"] == {"ia": 1, "open": True}
    store = ff.connect(cluster.file)
    for table in (store.at(end, channels="vb"), store.range("now-1h", end, channels="vb").load()):
        frame = table.to_pandas()
        assert list(frame.vb) == [2] and "va" not in frame
    late = json.dumps({"sensor": "west", "time": at(0), "values": {"va": 3, "vb": 4}})
    cluster.run("write", input=late, expect=9)
    assert cluster.json("late", "--channels", "vb", "--json")["values"] == {"vb": 4}
    assert "'vc'" in cluster.run("at", end, "--channels", "va", "--channels", "vc", expect=1).stderr


def test_events_are_the_changes_whatever_span_is_asked_for(cluster: Cluster) -> None:
    draw = random.Random(1)
    records: list[Record] = []
    truth: dict[str, list[tuple[str, str, int, bool]]] = {"open": [], "hz": []}
    state = {"open": True, "hz": False}
    for n in range(1, 2001):
        bad = n > 1 and (500 < n < 900 or draw.random() < 0.1)
        now = {name: was != (n > 1 and draw.random() < 0.02) for name, was in state.items()}
        hz = 0 if bad else 59.8 if now["hz"] else 59.9
        records.append({"sensor": "pmu", "time": at(n), "flags": ["bad_data"] * bad,
                        "values": {"hz": hz, "open": now["open"] and not bad}})
        for name in () if bad else state:
            truth[name] += [("pmu", name, n, now[name])] * (now[name] != state[name])
            state[name] = now[name]
    archive(cluster, records, rate=1000)
    spans = [[0, 2000], [899, 2000], *(sorted(draw.sample(range(2000), 2)) for _ in range(5))]
    for first, last in spans:
        for name, options in (("open", ()), ("hz", ("--where", "h?<59.9"))):
            assert brief(rows(cluster, "events", at(first), at(last), *options)) == [
                each for each in truth[name] if first < each[2] <= last]
    assert min(map(len, truth.values())) > 10


def test_events_of_several_sensors_come_in_order_in_every_interface(cluster: Cluster) -> None:
    archive(cluster, [
        {"sensor": sensor, "time": at(n), "values": {"trip": trip, "amps": amps},
         "units": {"amps": "A"}}
        for sensor, n, trip, amps in [("north", 1, False, 90), ("south", 3, True, 900),
                                      ("north", 4, True, 500), ("south", 6, False, 10)]])
    assert brief(rows(cluster, "events", at(0), at(9))) == [
        ("south", "trip", 3, True), ("north", "trip", 4, True), ("south", "trip", 6, False)]
    where = ["amps >= 500", "amps > 500"]
    listed = rows(cluster, "events", at(0), at(9), "--where", where[0], "--where", where[1])
    assert list(map(itemgetter("sensor", "condition", "value", "begins"), listed)) == [
        ("south", where[0], 900, True), ("south", where[1], 900, True),
        ("north", where[0], 500, True),
        ("south", where[0], 10, False), ("south", where[1], 10, False)]
    served = Site(cluster).get("events", t0=at(0), t1=at(9), dataset="fault", where=where)
    assert [json.loads(line) for line in served.splitlines()] == listed
    store = ff.connect(cluster.file)
    frame = store.events(START, START + 10**7, dataset="fault", where=where).to_pandas()
    keys = ["sensor", "channel", "value", "begins", "unit", "condition"]
    assert frame[keys].values.tolist() == [[each[key] for key in keys] for each in listed]
    assert len(store.events(START, START + 1, dataset="fault").to_pandas()) == 0
    for code, condition, cause in [(2, "amps = 5", "no comparison"), (2, "< 5", "no channel"),
                                   (2, "amps < 5 A", "number"), (1, "volts < 5", "'volts'")]:
        refused = cluster.run("events", at(0), at(9), "--dataset", "fault", "--where", condition,
                              expect=code)
        assert cause in refused.stderr and refused.stdout == ""


def test_events_follow_a_sensor_that_moves_away_and_back(cluster: Cluster) -> None:
    states = [True, False, True, True, False]
    for group, state in zip((0, 1, 0, 1, 1), states):
        if "relay" in cluster.run("sensors").stdout:
            cluster.run("sensors", "relay", "--move-to", group)
        line = json.dumps({"sensor": "relay", "values": {"trip": state}})
        end = cluster.json("write", input=line)
    output = cluster.run("events", "now-1h", end["stamp"], "--json", *LONG).stdout
    assert [json.loads(line)["value"] for line in output.splitlines()] == [True, False, True, False]
