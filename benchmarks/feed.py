#!/usr/bin/python3
"""Whether a feed of all partitions keeps up with groups at their full load.

Each partition has a process of its own, which follows the feed in Python and takes each batch as
NumPy columns. Between them they must get every record that was saved, once.
"""

import argparse
import json
import multiprocessing
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BUILD = Path(__file__).resolve().parents[1] / "build"
SENSORS_OF_A_GROUP = 400


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--dir", default="/dev/shm", help="where the nodes keep their data")
    for name, default in ("groups", 20), ("partitions", 4), ("seconds", 15), ("port", 7600):
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def consume(options: argparse.Namespace, cluster: str, partition: int, end: Any, out: Any) -> None:
    """Gives its count of records, how far behind each batch was, and its CPU time."""
    sys.path.insert(0, str(options.build / "python"))
    import freezeframe

    feed = freezeframe.connect(cluster).changes(follow=True,
                                                partition=(partition, options.partitions))
    out.put(None)
    records, lags, cpu_before = 0, [], time.process_time()
    for batch in feed:
        count = len(batch["stamp"])
        through = int(batch.through.astype(int))
        records += count
        lags += [(time.time_ns() - through) / 1e9] if count else []
        if 0 < end.value <= through:
            break
    out.put((records, lags, time.process_time() - cpu_before))


def measure(options: argparse.Namespace, folder: str) -> None:
    cluster = f"{folder}/c/cluster.toml"
    end: Any = multiprocessing.Value("q", 0)
    out: Any = multiprocessing.Queue()
    for partition in range(options.partitions):
        multiprocessing.Process(target=consume, args=(options, cluster, partition, end, out),
                                daemon=True).start()
    for _ in range(options.partitions):
        out.get(timeout=60)
    (scenario := Path(folder, "load.toml")).write_text(
        f"cluster = {{groups = {options.groups}, gateways = {-(-options.groups // 5)}}}\n"
        f"sensors = [{{count = {options.groups * SENSORS_OF_A_GROUP}}}]\n")
    load = json.loads(subprocess.check_output(
        [options.build / "freezeframe", "simulate", scenario, "--seconds", str(options.seconds),
         "--cluster", cluster, "--json"]))
    end.value = time.time_ns()
    counts, lags, cpus = zip(*(out.get(timeout=60) for _ in range(options.partitions)))
    assert sum(counts) == load["saved"], (counts, load)
    every_lag = [lag for each in lags for lag in each]
    print(f"{options.partitions} consumers got all {sum(counts)} records, at "
          f"{sum(counts) / options.seconds / 1e6:.1f} M a second, for "
          f"{sum(cpus) / sum(counts) * 1e9:.0f} ns of their CPU each. A batch was "
          f"{statistics.median(every_lag):.2f} s behind at the median, {max(every_lag):.2f} s at "
          f"worst, and {max(each[-1] for each in lags):.2f} s at the end.")


def main() -> None:
    options = parse_options()

    def local(*args: object) -> None:
        subprocess.run([options.build / "freezeframe", "local", *map(str, args)], check=True,
                       stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        local("up", "--dir", f"{folder}/c", "--groups", options.groups, "--port", options.port)
        try:
            measure(options, folder)
        finally:
            local("down", "--dir", f"{folder}/c")


if __name__ == "__main__":
    main()
