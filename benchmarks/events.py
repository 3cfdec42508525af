#!/usr/bin/python3
"""Usage: events.py PROGRAM SECONDS

Times `events` over the latest SECONDS of the cluster in $FREEZEFRAME_CLUSTER, which `simulate` is
feeding: through the command, HTTP and Python, each with its notices. The reads are seconds apart,
so each meets records that none has read. It also gives the CPU time of the nodes' scans.
"""

import json
import statistics
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path

CONDITION = "va < 6000"
SITE = "127.0.75.1:7380"
READS = 7
PAUSE_S = 2


def scan_cpu_ms(pids: list[int]) -> float:
    threads = (each for pid in pids for each in Path(f"/proc/{pid}/task").iterdir())
    scans = (each for each in threads if (each / "comm").read_text().strip() == "scan")
    return sum(int((each / "schedstat").read_text().split()[0]) for each in scans) / 1e6


def measure(name: str, read: Callable[[], object], pids: list[int]) -> None:
    times = []
    cpu = scan_cpu_ms(pids)
    for _ in range(READS):
        time.sleep(PAUSE_S)
        began = time.monotonic()
        read()
        times.append((time.monotonic() - began) * 1000)
    print(f"{name}: median {statistics.median(times):.0f} ms, from {min(times):.0f} to "
          f"{max(times):.0f}; nodes {(scan_cpu_ms(pids) - cpu) / READS:.0f} ms of CPU", flush=True)


def main() -> None:
    program, seconds = sys.argv[1], int(sys.argv[2])
    span = (f"now-{seconds}s", "now")
    sys.path.insert(0, str(Path(program).parent / "python"))
    import freezeframe

    def run(*args: str) -> str:
        return subprocess.run([program, *args], check=True, text=True, capture_output=True).stdout

    pids = [node["pid"] for node in json.loads(run("status", "--json"))["nodes"]]
    measure("command", lambda: run("events", *span, "--where", CONDITION), pids)

    with subprocess.Popen([program, "serve", "--listen", SITE], stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as server:
        try:
            query = urllib.parse.urlencode({"t0": span[0], "t1": span[1], "where": CONDITION})
            url = f"http://{SITE}/v1/events?{query}"
            measure("HTTP", lambda: urllib.request.urlopen(url).read(), pids)
        finally:
            server.kill()

    store = freezeframe.connect()

    def in_python() -> object:
        events = store.events(*span, where=CONDITION)
        return events.sensors_with_gaps, events.sensors_with_late_records

    measure("Python", in_python, pids)


if __name__ == "__main__":
    main()
