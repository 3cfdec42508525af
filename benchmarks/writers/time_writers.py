#!/usr/bin/python3
"""Times every way of writing but `gateway`, each on a fresh cluster of two groups.

    ninja -C build all append-bench && benchmarks/writers/time_writers.py build [--tls] [WAY...]

It gives the whole process's time for 10 records of one sensor, and its speed and CPU for many
records of 1,000 sensors. Each has four channels, and every one must be saved.
"""

import argparse
import contextlib
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

CHANNELS = ("va", "vb", "vc", "hz")
SIZES = {"write": 500_000, "import": 2_000_000, "python append": 300_000,
         "python append_many": 3_000_000, "c++ singly": 2_000_000, "c++ untimed": 3_000_000,
         "c++ counted": 3_000_000}
PYTHON = f"""
import sys, freezeframe, numpy
file, sensors, records, way = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
names = [f"pmu-{{n}}" for n in range(sensors)]
with freezeframe.connect(file).writer() as writer:
    writer.declare(names, dict.fromkeys({CHANNELS}, "float32"))
    if way == "append":
        values = dict.fromkeys({CHANNELS}, 59.98)
        for row in range(records):
            writer.append(names[row * 7919 % sensors], values)
    else:
        columns = dict.fromkeys({CHANNELS}, numpy.random.random(sensors).astype("float32"))
        for _ in range(records // sensors):
            writer.append_many(names, columns)
"""


def rows(sensors: int, records: int) -> Iterator[tuple[int, str, list[str]]]:
    draws = [[f"{random.gauss(230, 5):.3f}" for _ in CHANNELS] for _ in range(9973)]
    for row in range(records):
        yield row, f"pmu-{int(sensors * random.random() ** 2)}", draws[row % len(draws)]


def command_for(way: str, build: Path, folder: Path, sensors: int, records: int) -> list[object]:
    """Also writes its input."""
    with (folder / "input.csv").open("w") as text:
        if way == "write":
            line = '{"sensor": "%s", "values": {"va": %s, "vb": %s, "vc": %s, "hz": %s}}\n'
            text.writelines(line % (name, *values) for _, name, values in rows(sensors, records))
            return [build / "freezeframe", "write"]
        if way == "import":
            text.write(f"time,name,{','.join(CHANNELS)}\n")
            text.writelines(f"{1_700_000_000_000_000 + 20 * row},{name},{','.join(values)}\n"
                            for row, name, values in rows(sensors, records))
            return [build / "freezeframe", "import", text.name, "--dataset", f"of-{records}",
                    "--sensor-column", "name", "--time-unit", "us"]
    language, kind = way.split()
    sizes = [folder / "cluster.toml", sensors, records]
    if language == "python":
        return [sys.executable, "-c", PYTHON, *sizes, kind]
    return [build / "benchmarks/writers/append-bench", *sizes, 1 if kind == "singly" else 500, kind]


def measure(way: str, build: Path, tls: bool) -> str:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        env = os.environ | {"FREEZEFRAME_CLUSTER": str(folder / "cluster.toml"),
                            "PYTHONPATH": str(build / "python")}

        def run(*args: object) -> None:
            subprocess.run([build / "freezeframe", *map(str, args)], env=env, check=True,
                           capture_output=True)

        def timed(sensors: int, records: int) -> tuple[float, float]:
            command = [str(word) for word in command_for(way, build, folder, sensors, records)]
            used = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            began = time.perf_counter()
            with (folder / "input.csv").open() as text:
                subprocess.run(command, env=env, check=True, stdin=text, stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL)
            return (time.perf_counter() - began,
                    sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used)

        run("local", "up", "--dir", folder, *(["--tls"] if tls else []))
        stack.callback(run, "local", "down", "--dir", folder)
        run("dataset", "set", "live", "--lateness", "2s")
        small, _ = timed(1, 10)
        large, cpu = timed(1000, SIZES[way])
    return (f"{way:20} {small * 1e3:5.0f} ms for 10 records; "
            f"{SIZES[way] / large / 1e6:5.2f} M a second, {cpu / SIZES[way] * 1e9:5.0f} ns each")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("ways", nargs="*", default=list(SIZES))
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_intermixed_args()
    for each in options.ways:
        print(measure(each, options.build.resolve(), options.tls), flush=True)
