"""Times reads of a running cluster's recent history, through Python and the command line.

    freezeframe simulate scenarios/tidewater.toml &
    PYTHONPATH=build/python python3 benchmarks/read_speed.py build/freezeframe --seconds 2
"""

import argparse
import random
import subprocess
import time
from collections.abc import Callable

import numpy as np

import freezeframe


def report(name: str, repeats: int, read: Callable[[], object], values: int = 0) -> None:
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        read()
        times.append(time.perf_counter() - began)
    p50, p99 = np.percentile(times, [50, 99])
    rate = f"{values / p50 / 1e6:8.0f} M values/s" if values else ""
    print(f"{name:34} p50 {p50 * 1e3:8.2f} ms   p99 {p99 * 1e3:8.2f} ms {rate}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the freezeframe command")
    parser.add_argument("--seconds", type=float, default=2, help="how far back to read")
    parser.add_argument("--range-ms", type=float, default=500, help="of the range of all sensors")
    parser.add_argument("--ago", type=float, default=0, help="seconds to go back, to reach blocks")
    parser.add_argument("--no-commands", action="store_true", help="time only Python")
    args = parser.parse_args()

    store = freezeframe.connect()
    latest = store.at("stable")
    end = int(latest["stamp"].max().astype(np.int64)) - int(args.ago * 1e9)
    start, range_start = end - int(args.seconds * 1e9), end - int(args.range_ms * 1e6)
    one = store.sensors()[0]
    print(f"{len(latest)} sensors")

    def command(*words: str) -> Callable[[], object]:
        return lambda: subprocess.run([args.program, *words], stdout=subprocess.DEVNULL,
                                      stderr=subprocess.DEVNULL, check=True)

    report("picture, latest", 300, lambda: store.at(end))
    report("picture, random instant", 300, lambda: store.at(random.randint(start, end)))
    report("  and then to_numpy", 300, latest.to_numpy)
    report("  and then to_pandas", 100, latest.to_pandas)
    report("digest, random instant", 100, lambda: store.digest(random.randint(start, end)))
    report("range of one sensor", 10, lambda: store.range(start, end, sensors=one).load())
    report("summary of one sensor", 10, lambda: store.summary(start, end, points=1000, sensors=one))

    rows: list[int] = []
    everything = store.range(range_start, end)
    everything.for_each_chunk(lambda chunk: rows.append(len(chunk)))
    values = sum(rows) * (len(latest.columns) - latest.columns.index("flags") - 1)
    counted = store.summary(range_start, end, points=1)["count"].sum()
    assert values == counted, f"the range has {values} values, and its summary {counted}"
    report("range of all, in chunks", 5, lambda: everything.for_each_chunk(len), values)
    if args.no_commands:
        return
    for form in ("raw", "csv", "json"):
        span = f"@{range_start}", f"@{end}"
        report(f"`range --format {form}`", 1, command("range", *span, "--format", form), values)
    for form in ("raw", "json", "table"):
        report(f"`at --format {form}`", 5, command("at", f"@{end}", "--format", form))


if __name__ == "__main__":
    main()
