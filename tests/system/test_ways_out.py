"""One read gives the same rows by the command, HTTP, Arrow, Python and SQL."""

import csv
import json
import random
from typing import Any

import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND, import_text, nanos, rows

pyarrow = pytest.importorskip("pyarrow", reason="Debian has no Arrow")
pytest.importorskip("duckdb", reason="Debian has no DuckDB")
START = 1_700_000_000 * SECOND
COLUMNS = {"range": ["sensor", "stamp", "a"], "summary": ["sensor", "channel", "min", "mean"],
           "events": ["sensor", "stamp", "value"]}


def plain(kind: str, table: Any) -> list[tuple[object, ...]]:
    def cell(name: str, value: Any) -> object:
        if name == "stamp":
            return nanos(value) if isinstance(value, str) else value.value
        return value if name in ("sensor", "channel") else float(value)

    return sorted(tuple(cell(name, {**row, **row.get("values", {})}[name])
                        for name in COLUMNS[kind]) for row in table)


@pytest.mark.parametrize("seed", [1, 2])
def test_drawn_reads_agree(trio: Cluster, seed: int) -> None:
    draw = random.Random(seed)
    import_text(trio, "a.csv", "time,sensor,a,b\n" + "".join(
        f"{START + n * 20 * MS + draw.randrange(1000)},{name},{draw.gauss(0, 10)!r},{n}\n"
        for n in range(100) for name in ("north/1", "north/2", "south/1")), "--dataset", "d")
    store, site = ff.connect(trio.file), Site(trio)
    for kind in [*COLUMNS] * 5:
        first = START + draw.randrange(SECOND)
        span = first, first + SECOND // 2 + draw.randrange(SECOND // 2)
        options: dict[str, Any] = {"dataset": "d", **dict(draw.sample(
            [("sensors", draw.choice(["north/*", "*/1", "south/1"])), ("channels", "[ax]"),
             ("derive", 'x = a - of("south/1", b)')], draw.randrange(4)))}
        if kind == "events":
            options["where"] = draw.choice(["a > 3", "abs(a) < 5", "-4 < a < 4"])
        t0, t1 = (f"@{each}" for each in span)
        read = kind, t0, t1, *(f"--{key}={value}" for key, value in options.items())
        named = "".join(f', "{key}" := ${key}' for key in options)
        page = site.get(kind, t0=t0, t1=t1, format="json", **options)
        stream = site.get(kind, t0=t0, t1=t1, format="arrow", **options)
        ways = {
            "csv": csv.DictReader(trio(*read, "--format", "csv").stdout.splitlines()),
            "http": map(json.loads, page.splitlines()),
            "arrow": pyarrow.ipc.open_stream(stream).read_all().to_pylist(),
            "python": getattr(store, kind)(*span, **options).to_arrow().to_pylist(),
            "sql": store.sql(f"select * from freezeframe_{kind}({span[0]}, {span[1]}{named})",
                             options).df().to_dict("records")}
        expected = plain(kind, rows(trio, *read))
        assert expected
        for way, table in ways.items():
            assert plain(kind, table) == expected, (way, read)
