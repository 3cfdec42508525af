#!/usr/bin/python3
"""Measures what one node costs as the cluster grows, and whether a fault spreads.

Usage: node_scaling.py GROUPS...

Each group gets the same light load: 40 sensors at 100 records a second, in a batch every 10 ms.
Prints each node's CPU, messages and connections, first with no fault, then with node 3 killed.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

PROGRAM = os.environ.get("FREEZEFRAME_PROGRAM", Path(__file__).parent.parent / "build/freezeframe")
HOST = "127.6.6.6"
SAMPLE_S = 4
SCENARIO = """
duration = "10m"
[cluster]
groups = {groups}
gateways = {gateways}
batch_period = "10ms"
[[sensors]]
count = {sensors}
rate = 100.0
"""

Sample = dict[str, float]


def scrape(address: str) -> Sample:
    sample = {"time": time.monotonic()}
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        for line in page.read().decode().splitlines():
            if not line.startswith("#"):
                name = line.split("{")[0].split()[0].removeprefix("freezeframe_")
                sample[name] = sample.get(name, 0) + float(line.split()[-1])
    return sample


def report(label: str, before: list[Sample], after: list[Sample]) -> None:
    def rates(name: str, scale: float = 1) -> list[float]:
        return [scale * (new[name] - old[name]) / (new["time"] - old["time"])
                for old, new in zip(before, after)]

    columns = {"CPU %": rates("process_cpu_seconds_total", 100),
               "messages in/s": rates("received_messages_total"),
               "out/s": rates("sent_messages_total"),
               "connections": [sample["connections"] for sample in after]}
    print(f"  {label}: " + "; ".join(f"{name} {statistics.median(values):.4g} ({max(values):.4g})"
                                     for name, values in columns.items()), flush=True)


def measure(cluster: Path) -> None:
    status = subprocess.check_output([PROGRAM, "status", "--json", "--cluster", cluster])
    nodes = json.loads(status)["nodes"]
    addresses = [node["address"] for node in nodes[:3] + nodes[6:]]
    for label in ("no fault", "node 3 killed"):
        before = [scrape(address) for address in addresses]
        if label != "no fault":
            os.kill(nodes[3]["pid"], signal.SIGKILL)
        time.sleep(SAMPLE_S)
        after = [scrape(address) for address in addresses]
        report(f"{label}, the directory's nodes", before[:3], after[:3])
        report(f"{label}, other groups", before[3:], after[3:])


def run(groups: int, folder: Path) -> None:
    cluster, scenario = folder / "cluster.toml", folder / "scenario.toml"
    scenario.write_text(SCENARIO.format(groups=groups, gateways=-(-groups // 10),
                                        sensors=40 * groups))
    subprocess.run([PROGRAM, "local", "up", "--dir", folder, "--groups", str(groups),
                    "--host", HOST], check=True, capture_output=True)
    try:
        subprocess.run([PROGRAM, "dataset", "set", "live", "--lateness", "20ms", "--cluster",
                        cluster], check=True, capture_output=True)
        with subprocess.Popen([PROGRAM, "simulate", scenario, "--cluster", cluster]) as load:
            try:
                time.sleep(SAMPLE_S)
                print(f"{3 * groups} nodes, median (maximum):", flush=True)
                measure(cluster)
            finally:
                load.send_signal(signal.SIGINT)
    finally:
        subprocess.run([PROGRAM, "local", "down", "--dir", folder], capture_output=True)


if __name__ == "__main__":
    for count in sys.argv[1:]:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            run(int(count), Path(scratch))
