"""Times one range through each columnar interface, beside the C++ reader, on a cluster of its own.

    PYTHONPATH=build/python build/arrow/bin/python benchmarks/columns.py build/freezeframe

It needs pyarrow and DuckDB, as scripts/test-with-arrow installs them, and `make benchmarks`.
"""

import http.client
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas
import pyarrow.ipc
from interfaces import HOST, PORT, served_cluster

import freezeframe

START = 1_700_000_000 * 10**9
SECONDS = 60
CHANNELS = ("va", "vb", "vc", "ia", "ib", "ic", "hz", "rocof")
RATES = [1000] * 40 + [200] * 100 + [50] * 260
SPAN = (f"@{START - 1}", f"@{START + SECONDS * 10**9}")


def load(store: freezeframe.Store) -> tuple[int, float]:
    """Gives the number of records, and the sum of one channel."""
    times = np.concatenate([START + np.arange(SECONDS * rate) * (10**9 // rate) for rate in RATES])
    names = np.array([f"station-{n // 10}/pmu-{n % 10}" for n in range(len(RATES))], object)
    random = np.random.default_rng()
    values = {name: random.normal(100, 1, len(times)).astype("f4") for name in CHANNELS}
    sensors = np.repeat(names, [SECONDS * rate for rate in RATES])
    store.import_table(pandas.DataFrame({"sensor": sensors, "time": times, **values}), dataset="a")
    return len(times), total(values["va"])


def total(column: Any) -> float:
    return float(np.asarray(column).sum(dtype="f8"))


def total_in_stream(stream: Any) -> float:
    return sum(total(batch["va"]) for batch in pyarrow.ipc.open_stream(stream))


def through_http() -> float:
    connection = http.client.HTTPConnection(HOST, PORT)
    connection.request("GET", f"/v1/range?t0={SPAN[0]}&t1={SPAN[1]}&dataset=a&format=arrow")
    return total_in_stream(connection.getresponse())


def through_command(program: str, file: str) -> float:
    command = [program, "range", *SPAN, "--cluster", file, "--dataset", "a", "--format", "arrow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        return total_in_stream(process.stdout)


def main(program: str) -> None:
    with served_cluster(program) as file:
        store = freezeframe.connect(file)
        count, wanted = load(store)
        records = store.range(*SPAN, dataset="a")
        sums = ", ".join(f"sum({name})" for name in CHANNELS) + ", max(sensor), max(stamp)"
        source = f"from freezeframe_range('{SPAN[0]}', '{SPAN[1]}', dataset := 'a')"
        ways: dict[str, Callable[[], Any]] = {
            "NumPy": lambda: total(records.to_numpy()["va"]),
            "pandas": lambda: total(records.to_pandas()["va"]),
            "pyarrow": lambda: total(records.to_arrow()["va"]),
            "DuckDB on a Range": lambda: duckdb.from_arrow(records).sum("va").fetchall()[0][0],
            "command, Arrow": lambda: through_command(program, file),
            "HTTP, Arrow": through_http,
            "SQL, every column": lambda: store.sql(f"select {sums} {source}").fetchall()[0][0],
            "SQL, one column": lambda: store.sql(f"select sum(va) {source}").fetchall()[0][0],
        }
        seconds: dict[str, list[float]] = {name: [] for name in ("C++", *ways)}
        for _ in range(5):
            bare = [str(Path(program).parent / "range-bench"), file, "a"]
            taken, given = subprocess.check_output(bare).split()
            assert int(given) == count
            seconds["C++"].append(float(taken))
            for name, read in ways.items():
                began = time.perf_counter()
                assert abs(read() - wanted) < 1e-3, name
                seconds[name].append(time.perf_counter() - began)
        for name, times in seconds.items():
            worst, median, best = count / np.percentile(times, [100, 50, 0]) / 1e6
            print(f"{name:20} {median:6.1f} M records/s, from {worst:.1f} to {best:.1f}")


if __name__ == "__main__":
    main(sys.argv[1])
