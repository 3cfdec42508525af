"""Every read, with every option, gives the same answer in a command, in HTTP and in Python."""

import json
import re
from typing import Any

import numpy as np
import pandas as pd
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import Site

# By their names in Python. Each read is tried with each that it takes.
SELECTIONS: list[dict[str, Any]] = [
    {}, {"sensors": "north*"}, {"tags": {"kind": "relay"}}, {"channels": "tr*"}, {"replica": 1},
    {"current_names": True}]
LATE: list[dict[str, Any]] = [{"with_late": True}]

# Commands under "Read" that only offer other reads, or that other tests compare.
NOT_HERE = {"serve", "publish", "export", "watch", "sensors", "extent", "digest", "verify",
            "changes"}


def record_a_fault(cluster: Cluster) -> tuple[str, str, str]:
    """Two sensors with a gap, a trip and a late record; and one is renamed afterwards."""
    cluster.run("dataset", "set", "live", "--lateness", "30s", "--max-skew", "30s")
    times = np.datetime64("now", "ns") + np.timedelta64(2, "s") + np.arange(20) * 20_000_000
    kept = np.r_[0:8, 12:20]
    with ff.connect(cluster.file).writer() as writer:
        for name, kind in (("north", "pmu"), ("south", "relay")):
            writer.declare(name, {"amps": "float64", "trip": bool}, rate=50, units={"amps": "A"},
                           tags={"kind": kind})
            writer.append_many(name, {"amps": kept * 100.0, "trip": kept > 9}, time=times[kept])
    cluster.run("dataset", "set", "live", "--lateness", "2ms")
    cluster.run("at", f"{times[-1]}Z", "--wait", "60s")
    cluster.run("write", expect=9, input="\n".join(
        json.dumps({"sensor": name, "time": f"{times[10]}Z", "values": {"amps": 1, "trip": True}})
        for name in ("north", "south")))
    cluster.run("sensors", "north", "--rename", "northern")
    return f"{times[0]}Z", f"{times[11]}Z", f"{times[15]}Z"


def is_same(in_json: Any, in_python: Any) -> bool:
    if isinstance(in_python, pd.Timestamp):
        return bool(pd.Timestamp(in_json) == in_python)
    return bool(in_json == in_python)


def test_each_read_is_alike_in_all_three(cluster: Cluster) -> None:
    site, store = Site(cluster), ff.connect(cluster.file)
    t0, in_gap, t1 = record_a_fault(cluster)
    eventually(lambda: b"northern" in site.get("sensors"))
    span = {"t0": t0, "t1": t1}
    reads: list[tuple[str, Any, dict[str, str], list[dict[str, Any]]]] = [
        ("at", store.at, {"t": in_gap}, SELECTIONS + LATE),
        ("range", store.range, span, SELECTIONS + LATE),
        ("summary", store.summary, span, SELECTIONS + LATE + [{"points": 3}]),
        ("events", store.events, span, [each | {"where": "* > 0.5"} for each in SELECTIONS] + LATE),
        ("gaps", store.gaps, span, SELECTIONS + LATE),
        ("late", store.rejected, span, SELECTIONS[:4]),
    ]
    listed = cluster.run("--help").stdout.partition("Read:")[2].partition("\n\n")[0]
    assert set(re.findall(r"(?m)^  (\w+)", listed)) - NOT_HERE == {name for name, *_ in reads}

    for name, in_python, instants, variants in reads:
        for options in variants:
            if options.get("with_late"):
                options = options | {"revision": f"{store.at(t1, with_late=True).revision}Z"}
            query = {"tag" if key == "tags" else key: "kind=relay" if key == "tags" else value
                     for key, value in options.items()}
            flags = [f"--{key.replace('_', '-')}" + ("" if value is True else f"={value}")
                     for key, value in query.items()]
            for form in ("csv", "json"):
                body = site.get(name, 200, format=form, **instants, **query)
                assert body == cluster.run(name, *instants.values(), *flags, "--format", form,
                                           text=False).stdout, (name, options)
            rows = [json.loads(line) for line in body.splitlines()]
            rows = rows[0]["records"] if name == "at" else rows
            rows = [row | row.get("values", {}) for row in rows]
            frame = in_python(*instants.values(), **options).to_pandas().drop(
                columns="flags", errors="ignore")
            assert len(frame) == len(rows) > 0, (name, options)
            assert set(frame) >= set(rows[0]) - {"flags", "values", "units", "state"}, name
            for row, (_, other) in zip(rows, frame.iterrows()):
                assert all(is_same(row[key], other[key]) for key in frame), (name, options, row)


def test_the_audit_is_alike_in_all_three(cluster: Cluster) -> None:
    site, store = Site(cluster), ff.connect(cluster.file)
    cluster.run("sensors", "north", "--add", "amps")
    cluster.run("sensors", "north", "--rename", "northern")
    cluster.run("dataset", "create", "other")
    queries: list[dict[str, str]] = [{}, {"dataset": "live"}]
    for query in queries:
        flags = [f"--dataset={name}" for name in query.values()]
        body = site.get("audit", 200, **query)
        assert body == cluster.run("audit", "--json", *flags, text=False).stdout
        rows, frame = json.loads(body)["changes"], store.audit(**query).to_pandas()
        assert ("other" in set(frame["dataset"])) == (not query)
        assert len(frame) == len(rows) and "northern" in set(frame["after"])
        for row, (_, other) in zip(rows, frame.iterrows()):
            assert all(pd.isna(other[key]) if value is None else is_same(value, other[key])
                       for key, value in row.items())
    site.get("audit", 404, dataset="never")
