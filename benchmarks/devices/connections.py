#!/usr/bin/python3
"""The CPU that `gateway` takes with one PMU on each of many connections, and the answer lag.

    benchmarks/devices/connections.py build/freezeframe 1000x1000 1000x60

Each load is DEVICES x FRAMES A SECOND. The devices send 20 to 80 ms after their stamps, so no
answer can come sooner than 80 ms after its instant.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any


def cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def measure(options: argparse.Namespace, folder: Path, devices: int, rate: int) -> str:
    host = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    env = os.environ | {"FREEZEFRAME_CLUSTER": str(folder / "cluster.toml")}

    def run(*args: object) -> None:
        subprocess.run([options.program, *map(str, args)], env=env, check=True, capture_output=True)

    def spawn(*args: object, log: Any = subprocess.DEVNULL) -> subprocess.Popen[str]:
        process = subprocess.Popen([options.program, *map(str, args)], env=env, text=True,
                                   stdout=subprocess.PIPE, stderr=log)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        run("local", "up", "--dir", folder, "--groups", 1, "--host", f"{host}.1")
        stack.callback(run, "local", "down", "--dir", folder)
        run("dataset", "set", "live", "--retention", "5s")
        entries = []
        for number in range(options.senders):
            share = devices // options.senders
            sender = spawn("simulate", "--c37118", f"{host}.{number + 2}:10000", "--devices", share,
                           "--rate", rate)
            assert sender.stdout
            lines = [sender.stdout.readline() for _ in range(share + 2)][1:-1]
            entries += [f'{{ address = {line.strip()} name = "{number}-{index}" }}'
                        for index, line in enumerate(lines)]
        (folder / "gateway.toml").write_text(f"devices = [{', '.join(entries)}]")
        gateway = spawn("gateway", folder / "gateway.toml", "--json")
        assert gateway.stdout and "ready" in gateway.stdout.readline()
        time.sleep(3)
        watch = spawn("watch", "--every", "20ms", "--json", "--sensors", "0-0", "--count",
                      50 * options.seconds)
        assert watch.stdout
        began, before = time.time(), cpu_seconds(gateway.pid)
        lags = [1e3 * (time.time() - datetime.fromisoformat(json.loads(line)["at"]).timestamp())
                for line in watch.stdout]
        cores = (cpu_seconds(gateway.pid) - before) / (time.time() - began)
        late = subprocess.run([options.program, "late", f"@{int(began * 1e9)}", "now", "--all",
                               "--json"], env=env, capture_output=True).stdout.count(b"\n")
    if statistics.median(lags) > 500:
        return f"{devices}x{rate}: the gateway or the senders fell behind"
    return (f"{devices}x{rate}: {cores:.2f} cores, lag p50 {statistics.median(lags):.1f} and p99 "
            f"{statistics.quantiles(lags, n=100)[98]:.1f} ms, {late} late, "
            f"{devices * rate / cores / 1e6:.3f} M records/s for each core")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("loads", nargs="+")
    parser.add_argument("--senders", type=int, default=4, help="processes that act as the devices")
    parser.add_argument("--seconds", type=int, default=8)
    options = parser.parse_args()
    for load in options.loads:
        with tempfile.TemporaryDirectory() as folder:
            print(measure(options, Path(folder), *map(int, load.split("x"))), flush=True)


if __name__ == "__main__":
    main()
