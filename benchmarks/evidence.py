#!/usr/bin/env python3
"""Times a bundle, its check and `gaps`, while 400 sensors go on reporting 1,000 times a second.

Usage: benchmarks/evidence.py [SECONDS_OF_HISTORY]
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM = Path(__file__).resolve().parents[1] / "build" / "freezeframe"
HISTORY_S = int(sys.argv[1]) if len(sys.argv) > 1 else 60


def run(*arguments: object) -> float:
    began = time.monotonic()
    subprocess.run([PROGRAM, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL,
                   stderr=subprocess.DEVNULL)
    return time.monotonic() - began


def measure(folder: Path) -> None:
    scenario = folder / "load.toml"
    scenario.write_text("[cluster]\ngroups = 1\ngateways = 1\n[[sensors]]\ncount = 400\n")
    load = subprocess.Popen([PROGRAM, "simulate", scenario, "--seconds", "86400"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(HISTORY_S + 2)
        seconds: dict[str, list[float]] = {}
        for back in (HISTORY_S, HISTORY_S // 2, 3):
            now = time.time_ns()
            span = [f"@{now - ago * 10**9}" for ago in (back, back - 2)]
            history = [f"@{now - HISTORY_S * 10**9}", f"@{now}"]
            out = folder / "out"
            commands: dict[str, list[object]] = {
                "a bundle of 2 s": ["export", *span, "--bundle", out / "bundle"],
                "its check, against the store too": ["verify", "--bundle", out / "bundle"],
                "COMTRADE of 2 s": ["export", *span, "--out", out / "comtrade"],
                f"gaps of {HISTORY_S} s": ["gaps", *history]}
            for name, command in commands.items():
                seconds.setdefault(name, []).append(run(*command, "--wait", "10s"))
            shutil.rmtree(out)
        for name, times in seconds.items():
            print(f"{name}: {', '.join(f'{each:.2f}' for each in times)} s")
    finally:
        load.kill()
        load.wait()


with tempfile.TemporaryDirectory() as scratch:
    os.environ["FREEZEFRAME_CLUSTER"] = f"{scratch}/cluster.toml"
    run("local", "up", "--dir", scratch, "--groups", 1, "--host", "127.0.74.1")
    try:
        run("dataset", "set", "live", "--lateness", "100ms")
        measure(Path(scratch))
    finally:
        run("local", "down", "--dir", scratch)
