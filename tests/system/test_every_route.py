"""An awkward dataset gives the same rows and notices by every route, and a stall refuses all."""

import contextlib
import csv
import functools
import importlib.util
import json
import math
import re
import shutil
import time
import warnings
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from prometheus import prometheus_of
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND, Script, nanos, now, rows, write

CHANNELS = ["hertz", "closed", "kv", "tripped"]
CLASSES = ["default", "scada"]
OPTIONS = [word for option, names in (("--channels", CHANNELS), ("--class", CLASSES))
           for name in names for word in (option, name)]
QUERY: dict[str, Any] = {"channels": CHANNELS, "class": CLASSES}
NAMED: dict[str, Any] = {"channels": CHANNELS, "classes": CLASSES}
HEADERS = {"had gaps": "Freezeframe-Sensors-With-Gaps",
           "had late records": "Freezeframe-Sensors-With-Late-Records",
           "reported just before": "Freezeframe-Sensors-Unpaired"}

Cell = tuple[str, str, int, float]  # A sensor, a channel, a stamp and a value.


@dataclass
class Awkward:
    cluster: Cluster
    site: Site
    start: int
    end: int
    cells: list[Cell]

    @property
    def span(self) -> tuple[str, str]:
        return f"@{self.start}", f"@{self.end}"


@pytest.fixture
def awkward(cluster: Cluster) -> Awkward:
    """Its lateness is long while it is written, so that no record is late on a busy machine."""
    def set_lateness(lateness: str) -> None:
        for name in CLASSES:
            cluster("dataset", "set", "live", "--class", name, "--lateness", lateness)

    cluster("dataset", "set", "live", "--max-skew", "1m")
    set_lateness("200ms")
    cluster("sensors", "planned", "--add", "tripped")
    cluster("sensors", "pmu", "--add", "hertz,volts", "--rate", 50)
    cluster("sensors", "skewed", "--add", "hertz", "--rate", 50)
    write(cluster, {"sensor": "old name", "values": {"kv": 1}}, args=("--class", "scada"))
    cluster("sensors", "old name", "--rename", "meter")
    cluster("dataset", "set", "live", "--read-classes", "default")
    rtu = Script(cluster)
    assert rtu.write({"sensor": "breaker", "values": {"closed": True}})["status"] == "saved"
    rtu.process.kill()

    set_lateness("1m")
    start = (time.time_ns() // SECOND + 2) * SECOND
    of_pmus = [(name, "hertz", start + n * 20 * MS + skew, 49.0 + n) for n in range(1, 50)
               for name, skew in (("pmu", 0), ("skewed", 1000)) if (name, n) != ("pmu", 7)]
    of_meter = [("meter", "kv", start + n * 300 * MS + 7, 228.0 + n) for n in range(1, 4)]
    for cells, args in (of_pmus, ()), (of_meter, ("--class", "scada")):
        answers = write(cluster, *({"sensor": name, "time": f"@{at}", "values": {
            channel: value, **({"volts": 0} if name == "pmu" else {})}}
            for name, channel, at, value in cells), args=args)
        assert {each["status"] for each in answers} == {"saved"}
    set_lateness("200ms")
    end = start + 990 * MS
    cluster("hold", "add", f"@{start}", f"@{end}", "--why", "a fault")
    cluster("at", f"@{end + SECOND}", *OPTIONS, "--wait", "60s")
    [late] = write(cluster, {"sensor": "pmu", "time": f"@{start + 140 * MS}",
                             "values": {"hertz": 0, "volts": 0}})
    assert late["status"] == "late"
    eventually(lambda: rows(cluster, "late"))
    return Awkward(cluster, Site(cluster), start, end, sorted(of_pmus + of_meter))


def cells_of_lines(text: str | bytes) -> list[Cell]:
    return [(each["sensor"], channel, nanos(each["stamp"]), value)
            for each in map(json.loads, text.splitlines()) if "cursor" not in each
            for channel, value in each["values"].items()]


def cells_of_tables(tables: Iterable[Any]) -> list[Cell]:
    return [cell for table in tables if len(table) for cell in zip(
        table["sensor"], table["channel"], table["stamp"].view("i8").tolist(), table["value"])]


def cells_of_bundle(data: Awkward, folder: Path, wait: str) -> list[Cell]:
    shutil.rmtree(folder, ignore_errors=True)
    data.cluster("export", *data.span, *OPTIONS, "--bundle", folder, "--wait", wait)
    verified = data.cluster.json("verify", "--bundle", folder, "--wait", wait, "--json")
    assert verified["store_checked"]
    return [(row["sensor"], channel, nanos(row["stamp"]), float(row[channel]))
            for row in csv.DictReader((folder / "records.csv").read_text().splitlines())
            for channel in CHANNELS if row.get(channel)]


def sql_source(function: str, *instants: int, more: str = "") -> str:
    return (f"freezeframe_{function}({', '.join(map(str, instants))}, channels := {CHANNELS}, "
            f"class := {CLASSES}{more})")


def routes_of(data: Awkward, folder: Path, wait: str) -> dict[str, Callable[[], list[Cell]]]:
    run, (t0, t1), store = data.cluster, data.span, ff.connect(data.cluster.file, warn=False)
    options, query = [*OPTIONS, "--wait", wait], {**QUERY, "wait": wait}
    named: dict[str, Any] = {**NAMED, "wait": wait, "long": True}
    feed = "changes", "--from", t0, "--to", t1, *options, "--json"
    routes = {
        "range": lambda: cells_of_lines(run("range", t0, t1, *options, "--json").stdout),
        "feed": lambda: cells_of_lines(run(*feed).stdout),
        "partitions": lambda: cells_of_lines("".join(
            run(*feed, "--partition", f"{part}/5").stdout for part in range(5))),
        "bundle": lambda: cells_of_bundle(data, folder / "bundle", wait),
        "http range": lambda: cells_of_lines(data.site.get("range", 200, t0=t0, t1=t1, **query)),
        "http feed": lambda: cells_of_lines(
            data.site.get("changes", 200, to=t1, **{"from": t0}, **query)),
        "python range": lambda: cells_of_tables([store.range(t0, t1, **named).load()]),
        "python feed": lambda: cells_of_tables(store.changes(t0, to=t1, **named)),
    }
    if importlib.util.find_spec("duckdb"):
        routes["sql"] = lambda: list(store.sql(
            "select sensor, channel, epoch_ns(stamp), value from "
            + sql_source("range", data.start, data.end,
                         more=f", long := true, wait := '{wait}'")).fetchall())
    return routes


def test_each_gives_the_same_rows_or_refuses(awkward: Awkward, tmp_path: Path) -> None:
    cluster, store = awkward.cluster, ff.connect(awkward.cluster.file, warn=False)
    for name, route in routes_of(awkward, tmp_path, "60s").items():
        assert sorted(route()) == awkward.cells, name

    matrix = store.matrix(*awkward.span, "[chk]*", 50, classes=CLASSES)
    columns = dict(zip(matrix.sensors, matrix.values.T.tolist()))
    assert columns["skewed"] == list(range(50, 99))
    assert [each for each in columns["pmu"] if not math.isnan(each)] == [
        value for sensor, _, _, value in awkward.cells if sensor == "pmu"]
    assert columns["meter"][0] == 1 and columns["meter"][-1] == 231
    assert all(map(math.isnan, columns["breaker"]))

    with contextlib.ExitStack() as stack:
        prometheus = shutil.which("prometheus") and stack.enter_context(
            prometheus_of(cluster, f"{awkward.site.url}api/v1/read"))
        every_series = '{__name__=~"' + "|".join(CHANNELS) + '"}'
        if prometheus:
            found = prometheus.ask("query", query=every_series + "[989ms]", time=awkward.end / 1e9)
            assert sorted((each["metric"]["sensor"], each["metric"]["__name__"], round(at * 1000),
                           float(value)) for each in found["result"] for at, value in each["values"]
                          ) == [(name, channel, -(-at // MS), value)
                                for name, channel, at, value in awkward.cells]
            assert prometheus.at(every_series, awkward.end / 1e9) == {
                "pmu": 98, "skewed": 98, "meter": 231}

        for node in cluster.nodes[3:5]:
            stack.enter_context(cluster.paused(node))
        awkward.end = time.time_ns() + 100 * MS
        for name, route in routes_of(awkward, tmp_path, "300ms").items():
            with pytest.raises(Exception) as refusal:
                route()
            # A feed over HTTP may have begun its answer, which is then cut off.
            assert re.search("(?i)unstable|unavailable|ConnectionReset|IncompleteRead",
                             refusal.exconly()), name
        if prometheus:
            assert prometheus.refusal("query", query=every_series + "[1m]", time=awkward.end / 1e9)


def counts_in(text: str) -> dict[str, int]:
    assert "not checked" not in text, text
    return {what: int(found[1]) for what in HEADERS
            if (found := re.search(rf"(\d+) sensors? {what}", text))}


def counts_of(headers: Any) -> dict[str, int]:
    return {what: int(headers[name]) for what, name in HEADERS.items()
            if headers.get(name, "0") != "0"}


def warned_by(read: Callable[[], object]) -> dict[str, int]:
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        read()
    return counts_in("\n".join(str(each.message) for each in caught))


def test_each_gives_the_same_notices(awkward: Awkward, capfd: pytest.CaptureFixture[str]) -> None:
    def expect(counts: dict[str, int], *routes: Callable[[], dict[str, int]]) -> None:
        # On a busy machine, a check may take too long and say so.
        def agrees(route: Callable[[], dict[str, int]]) -> bool:
            try:
                found = route()
            except (AssertionError, ValueError) as error:
                assert re.search("takes too long|'unknown'", str(error)), error
                return False
            if found != counts:
                pytest.fail(f"route {routes.index(route)} says {found}, and not {counts}")
            return True

        for route in routes:
            eventually(lambda: agrees(route))

    def of_command(read: str) -> dict[str, int]:
        return counts_in(run(read, t0, t1, *OPTIONS).stderr)

    def of_page(read: str) -> dict[str, int]:
        return counts_of(site.headers(read, t0=t0, t1=t1, **QUERY))

    def of_sql(source: str) -> dict[str, int]:
        store.sql(f"from {source}").fetchall()
        return counts_in(capfd.readouterr().err)

    run, site, (t0, t1) = awkward.cluster, awkward.site, awkward.span
    store = ff.connect(run.file)
    of_span = {"had gaps": 2, "had late records": 1}
    expect(of_span,
           *(functools.partial(of_command, read) for read in ("range", "summary", "events")),
           *(functools.partial(of_page, read) for read in ("range", "summary", "events")),
           lambda: warned_by(lambda: store.range(t0, t1, **NAMED).load()),
           lambda: warned_by(lambda: store.matrix(t0, t1, "[chk]*", 50, classes=CLASSES)))

    of_picture = {"had gaps": 1}
    watch = "watch", "--rate", 50, "--from", f"@{awkward.end - 50 * MS}", "--count", 2
    expect(of_picture,
           lambda: counts_in(run("at", t1, *OPTIONS).stderr),
           lambda: counts_of(site.headers("at", t=t1, **QUERY)),
           lambda: warned_by(lambda: store.at(t1, **NAMED)),
           lambda: counts_in(run(*watch, *OPTIONS).stderr),
           lambda: counts_in("".join(
               notice for line in site.get("watch", 200, rate=50, count=2, **{"from": watch[4]},
                                           **QUERY).splitlines()
               for notice in json.loads(line).get("notices", []))))
    reports = store.subscribe(50, after=t1, **NAMED)
    eventually(lambda: warned_by(lambda: next(reports)) == of_picture)
    events = run.spawn("events", t1, "--follow", *OPTIONS)
    assert events.stderr
    eventually(lambda: events.stderr and "had gaps, which `gaps` lists: breaker"
               in events.stderr.readline())

    paired = {"sensors": "pmu", "derive": 'd = hertz - of("skewed", hertz)'}
    expect({"had gaps": 1, "had late records": 1, "reported just before": 1},
           lambda: counts_in(run("range", t0, t1, *(f"--{key}={value}" for key, value
                                                    in paired.items())).stderr),
           lambda: counts_of(site.headers("range", t0=t0, t1=t1, **paired)))

    assert "leaves out the class 'scada'" in run("at", t1).stderr
    assert site.headers("at", t=t1)["Freezeframe-Classes-Left-Out"] == "1"
    if importlib.util.find_spec("duckdb"):
        expect(of_span, lambda: of_sql(sql_source("range", awkward.start, awkward.end)))
        expect(of_picture, lambda: of_sql(sql_source("at", awkward.end)))


def test_a_stalled_feed_of_late_records_names_no_far_instant(trio: Cluster) -> None:
    """Only a stall that begins during a read of the late log can show it."""
    write(trio, {"sensor": "a", "values": {"v": 1}})
    for _ in range(6):
        feed = trio.spawn("changes", "--follow", "--with-late", "--json", "--wait", "100ms")
        assert feed.stdout and feed.stderr and feed.stdout.readline()
        with trio.paused(0), trio.paused(1):
            assert "2116-" not in feed.stderr.readline()
        feed.kill()
        trio("at", now(), "--wait", "60s")
