#!/usr/bin/python3
"""Runs scenarios on fresh seeds, and prints one line for each run.

    benchmarks/goals.py --seconds 60 --runs 3 tidewater paused-replica

With several --program options it runs them in turn, to compare builds.
"""

import argparse
import json
import random
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def run(program: str, scenario: str, seconds: int, seed: int, extra: list[str]) -> str:
    path = scenario if scenario.endswith(".toml") else ROOT / "scenarios" / f"{scenario}.toml"
    command = [program, "bench", str(path), "--seconds", str(seconds), "--seed", str(seed)]
    done = subprocess.run([*command, "--json", *extra], capture_output=True, text=True)
    if not done.stdout:
        return f"no report: {done.stderr.strip()}"
    report = json.loads(done.stdout)
    lags = " ".join(f"{key}={lag}" for key, lag in report["answer_lag_ms"].items())
    keys = ["fault_lag_ms", "longest_stall_ms", "cpu_cores", "peak_rss_mb", "false_evictions",
            "refused", "on_time_rejected", "wrong_answers", "lost_saved"]
    figures = " ".join(f"{key}={report[key]}" for key in keys)
    history = report["history_read_ms"].get("p99")
    picture = report.get("past_picture_ms", {}).get("p99")
    past = f"history_p99={history} past_picture_p99={picture}"
    return f"{lags} {figures} {past} exit={done.returncode}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", help="names in scenarios/, or TOML files")
    parser.add_argument("--program", action="append")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--groups")
    options = parser.parse_args()
    extra = ["--groups", options.groups] if options.groups else []
    for scenario in options.scenarios:
        for _ in range(options.runs):
            seed = random.randrange(1_000_000)
            for program in options.program or [str(ROOT / "build" / "freezeframe")]:
                line = run(program, scenario, options.seconds, seed, extra)
                print(f"{scenario} {program} seed={seed} {line}", flush=True)


if __name__ == "__main__":
    main()
