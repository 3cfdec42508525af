#!/usr/bin/env python3
"""Times an analyst's reads of history from Python, beside other stores on the same cores.

Each answer is checked against NumPy. The stores take turns, three times for each read.
It needs pyarrow, pandas and duckdb, as `scripts/test-with-arrow --install` provides:

    taskset -c 0-3 build/arrow/bin/python benchmarks/analyst/time_reads.py fleet /var/tmp/analyst

To time ClickHouse too, install its makers' package `chdb` with npm, and give `--clickhouse` the
path of `libchdb.so` in that.
"""

import argparse
import contextlib
import re
import statistics
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from clickhouse import ClickHouse
from data_sets import CHANNELS, SECOND, START, USUAL_SECONDS, Columns, DataSet
from marks import Mark, Truth, agrees
from stores import DuckDb, Freezeframe, Store

Cases = list[tuple[Any, ...]]
FRAME_RECORDS = 20_000_000


def reads_of(data: DataSet, columns: Columns) -> dict[str, tuple[str, Cases]]:
    """For each read, its method and some arguments. A run's figure is the median over those."""
    random = np.random.default_rng(7)
    fast = min(len(data.rates), 300)

    def instant() -> int:
        return int(random.integers(START + 3 * SECOND, data.end - SECOND))

    def sensors(count: int) -> list[int]:
        return sorted(random.choice(fast, min(count, fast), replace=False).tolist())

    end = int(columns["time"][min(FRAME_RECORDS, len(columns["time"])) - 1])
    return {
        "picture": ("picture", [(instant(),) for _ in range(15)]),
        "500 ms of 30 sensors": ("window", [(instant(), sensors(30)) for _ in range(15)]),
        "one channel of one sensor": ("one", [(each,) for each in sensors(3)]),
        "summary of one sensor": ("summary", [(each, CHANNELS) for each in sensors(3)]),
        "summary of one channel": ("summary", [(None, ["v"])]),
        "events": ("events", [()]),
        "scan, stored": ("scan", [(CHANNELS, False)]),
        "scan, by time": ("scan", [(CHANNELS, True)]),
        "scan of one channel, stored": ("scan", [(["v"], False)]),
        "scan of one channel, by time": ("scan", [(["v"], True)]),
        "20 M into pandas, stored": ("frame", [(end, False)]),
        "20 M into pandas, by time": ("frame", [(end, True)]),
    }


class Cost(NamedTuple):
    """In ms."""

    wall: float
    cpu: float


def cost_of(store: Store, method: str, cases: Cases) -> Cost:
    costs = []
    for arguments in cases:
        cpu, wall = store.cpu_seconds(), time.perf_counter()
        answer = getattr(store, method)(*arguments)
        costs.append((time.perf_counter() - wall, store.cpu_seconds() - cpu))
        del answer
    return Cost(*(1e3 * statistics.median(each) for each in zip(*costs)))


def described(name: str, runs: Sequence[Cost]) -> str:
    walls = ", ".join(f"{run.wall:.4g}" for run in runs)
    return f"| {name} {walls:20} cpu {statistics.median(run.cpu for run in runs):<6.4g}"


def check_and_warm(store: Store, method: str, cases: Cases, wanted: list[Mark]) -> bool:
    """Also leaves the store with its quicker layout."""
    is_right, times = True, {}
    for store.layout in store.layouts:
        store.checks = True
        is_right &= all(agrees(getattr(store, method)(*arguments)(), mark)
                        for arguments, mark in zip(cases, wanted))
        store.checks = False
        times[store.layout] = cost_of(store, method, cases).wall
    store.layout = min(times, key=times.__getitem__)
    return is_right


def open_store(name: str, data: DataSet, columns: Columns, options: argparse.Namespace,
               stack: contextlib.ExitStack) -> Store:
    folder = options.scratch / f"{name}-{data.label}"
    if name == "freezeframe":
        folder = folder.with_name(f"{folder.name}-{options.groups}")
    is_new = not folder.exists()
    makers: dict[str, Callable[[], Store]] = {
        "freezeframe": lambda: Freezeframe(data, folder, options.build.resolve(), options.port,
                                           options.groups),
        "duckdb": lambda: DuckDb(data, folder),
        "clickhouse": lambda: ClickHouse(data, folder, options.clickhouse),
    }
    store = makers[name]()
    stack.callback(store.close)
    if is_new:
        store.load(columns)
        print(f"{name} loaded a table in {min(store.load_seconds.values()):.1f} s", flush=True)
    return store


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("set", choices=USUAL_SECONDS)
    parser.add_argument("scratch", type=Path, help="keeps the data and the stores for the next run")
    parser.add_argument("--seconds", type=int, help="of data; by default 250, or a day of `long`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stores", help="by default, all that are there")
    parser.add_argument("--clickhouse", type=Path, help="the path of libchdb.so")
    parser.add_argument("--only", default="", help="a regular expression for the reads")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    data = DataSet(options.set, options.seconds or USUAL_SECONDS[options.set], options.seed)
    columns = data.columns(options.scratch)
    truth, status = Truth(data, columns), 0
    print(f"{len(columns['time']):,} records; times are in ms, and CPU includes the nodes'")
    names = options.stores or "freezeframe,duckdb" + (",clickhouse" if options.clickhouse else "")
    with contextlib.ExitStack() as stack:
        stores = {name: open_store(name, data, columns, options, stack)
                  for name in names.split(",")}
        for read, (method, cases) in reads_of(data, columns).items():
            if not re.search(options.only, read):
                continue
            wanted = [getattr(truth, method)(*arguments) for arguments in cases]
            wrong = [name for name, store in stores.items()
                     if not check_and_warm(store, method, cases, wanted)]
            runs = [[cost_of(store, method, cases) for store in stores.values()]
                    for _ in range(options.repeats)]
            print(f"{read:29}", *map(described, stores, zip(*runs)),
                  *(f"{name} IS WRONG" for name in wrong), flush=True)
            status |= bool(wrong)
    return status


if __name__ == "__main__":
    sys.exit(main())
