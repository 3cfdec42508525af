#!/usr/bin/python3
"""How much of a narrow link `write` and `range` use, and how long very many sensors take.

Usage: limits.py PROGRAM. It needs root, and makes a network of its own.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

COPIES = 3
CHANNELS = [f"v{n}" for n in range(50)]
VALUE_BYTES = 8 * len(CHANNELS)


def shell(line: str, *where: str) -> None:
    subprocess.run([*where, "sh", "-ec", line], check=True)


def crossed() -> int:
    """Bytes, both ways."""
    counts = next(line for line in open("/proc/net/dev") if "near:" in line).split()
    return int(counts[1]) + int(counts[9])


def timed(*command: str, lines: str = "") -> tuple[float, int]:
    with tempfile.TemporaryFile("w+") as file:
        file.write(lines)
        file.seek(0)
        began, before = time.monotonic(), crossed()
        subprocess.run(command, stdin=file, stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - began, crossed() - before


def report(name: str, megabits: int, useful: int, seconds: float, sent: int) -> None:
    print(f"{name} at {megabits} Mbit/s: {seconds:.1f} s, "
          f"{useful * 8 / seconds / megabits / 1e6:.0%} of the link, "
          f"{sent / useful:.2f} times its values' bytes", flush=True)


def measure(program: str, far: list[str]) -> None:
    ends: dict[str, list[str]] = {"near": [], "far": far}
    for megabits in 10, 100:
        for device, where in ends.items():
            shell(f"tc qdisc replace dev {device} root tbf rate {megabits}mbit burst 32k "
                  "latency 50ms", *where)
        count, first = 1200 * megabits, f"@{time.time_ns()}"
        lines = "".join(json.dumps({"sensor": f"s{n % 20}", "values": {
            name: random.uniform(-1, 1) for name in CHANNELS}}) + "\n" for n in range(count))
        report("write", megabits, COPIES * count * VALUE_BYTES,
               *timed(*far, program, "write", lines=lines))
        past = f"@{time.time_ns()}"
        time.sleep(1)
        for name, last in ("range of the past", past), ("range up to now", "now"):
            report(name, megabits, count * VALUE_BYTES,
                   *timed(*far, program, "range", first, last, "--format", "raw"))
    for sensors in 100_000, 1_000_000:
        subprocess.run([program, "dataset", "create", f"of-{sensors}"], check=True)
        lines = "".join(f'{{"sensor": "m{n}", "values": {{"v": 1}}}}\n' for n in range(sensors))
        seconds, _ = timed(program, "write", "--dataset", f"of-{sensors}", lines=lines)
        print(f"one value for each of {sensors:,} new sensors: {seconds:.1f} s", flush=True)


def main(program: str, folder: Path) -> None:
    office = subprocess.Popen(["unshare", "--net", "sleep", "1d"])
    time.sleep(0.3)
    far = ["nsenter", "-t", str(office.pid), "-n"]
    shell(f"ip link set lo up; ip link add near type veth peer name far netns {office.pid}; "
          "ip addr add 10.9.0.1/24 dev near; ip link set near up")
    shell("ip addr add 10.9.0.2/24 dev far; ip link set far up", *far)
    hosts = folder / "hosts.txt"
    hosts.write_text("".join(f"10.9.0.1:{7400 + n} rack-{n}\n" for n in range(COPIES)))
    os.environ["FREEZEFRAME_CLUSTER"] = str(folder / "cluster.toml")
    subprocess.run([program, "init", hosts, "--insecure"], check=True, capture_output=True)
    nodes = [subprocess.Popen([program, "node", "--id", str(n), "--dir", folder / f"node-{n}"],
                              stderr=subprocess.DEVNULL) for n in range(COPIES)]
    try:
        time.sleep(1)
        subprocess.run([program, "init", hosts, "--create"], check=True, capture_output=True)
        measure(program, far)
    finally:
        for process in [*nodes, office]:
            process.kill()
            process.wait()


if __name__ == "__main__":
    if len(sys.argv) == 2:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "inside"])
    with tempfile.TemporaryDirectory() as scratch:
        main(sys.argv[1], Path(scratch))
