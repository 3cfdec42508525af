#!/usr/bin/python3
"""Draws small scenarios at random, and prints one or runs many.

    scenarios/draw.py 7 > 7.toml && build/freezeframe bench 7.toml
    scenarios/draw.py 1 --run 200 --jobs 4

A scenario has untidy traffic and faults of gateways, and a bound on stalls. With --all-faults it
has any key and any event, and no such bound. Every fault is undone well before the end.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Table = dict[str, Any]
Scenario = list[tuple[str, Table]]  # Each table under its heading.

GRACE_MS = 500
SLACK_MS = 30

PROCESSES = ["replica", "replica", "group", "rack", "gateway", "all"]
REPLICAS = ["replica", "rack"]
SENSORS = ["*", "pmu-*1", "pmu-0000*"]

# For each event: its targets, and the choices for its own keys.
EVENTS: dict[str, tuple[list[str], dict[str, list[Any]]]] = {
    "pause": (PROCESSES, {}),
    "stutter": (PROCESSES, {"stop": ["2ms", "15ms"]}),
    "kill": (PROCESSES, {}),
    "power_loss": (PROCESSES, {}),
    "wipe": (REPLICAS, {}),
    "old_disk": (REPLICAS, {"age": ["100ms", "2s"]}),
    "corrupt": (REPLICAS, {}),
    "slow_disk": (REPLICAS + ["group", "all"], {"delay": ["3ms", "200ms"]}),
    "disk_full": (REPLICAS + ["group"], {}),
    "slow_link": (PROCESSES, {"delay": ["3ms", "100ms"]}),
    "narrow_link": (PROCESSES, {"width": [0.5, 1.5, 3.0]}),
    "cut": (PROCESSES, {"direction": ["in", "out"], "from": ["replicas", "gateways"]}),
    "replace": (["replica"], {}),
    "add_group": (["replica"], {}),
    "clock_step": (PROCESSES + SENSORS, {"by": ["-1ms", "1ms", "-30ms", "2s", "-2s"]}),
    "clock_unlock": (SENSORS, {"ppm": [-300.0, 20.0]}),
    "burst": (SENSORS, {"factor": [0.1, 3.0]}),
    "hold": (SENSORS, {}),
}
CLUSTER: dict[str, list[Any]] = {
    "standby": [True],
    "gateway_skew": [1.0],
    "lateness": ["500us", "10ms", "30ms"],
    "batch_period": ["300us", "5ms"],
    "retention": ["forever", "4s"],
    "clock_offset": [["-1ms", "1ms"], ["-20ms", "20ms"]],
}
SENSOR: dict[str, list[Any]] = {
    "timing": ["offset", "poisson"],
    "channels": [1, 40],
    "blob": [3, 1000],
    "clock": ["unlocked"],
    "clock_offset": [["-1ms", "1ms"], ["-10ms", "10ms"]],
    "clock_drift_ppm": [[-100.0, 100.0]],
    "delay": [["0ms", "1ms"], ["1ms", "25ms"]],
    "jitter": [["0ms", "500us"], ["0ms", "8ms"]],
    "loss": [0.001, 0.2],
    "duplicates": [0.01],
}
READER: dict[str, list[Any]] = {
    "count": [2],
    "kind": ["range", "digest"],
    "age": [["0ms", "1s"], ["1s", "3s"]],
    "window": ["1ms", "300ms"],
    "sensors": SENSORS,
    "subset": [1, 7],
    "subset_skew": [1.2],
    "wait": ["0s", "10ms", "3s"],
    "recheck": [0.5],
}


def some_of(dice: random.Random, choices: dict[str, list[Any]], share: float = 0.3) -> Table:
    return {key: dice.choice(values) for key, values in choices.items() if dice.random() < share}


def draw_event(dice: random.Random) -> Table:
    do = dice.choice(list(EVENTS))
    targets, keys = EVENTS[do]
    event: Table = {
        "do": do, "target": dice.choice(targets), "at": f"{dice.randrange(2000)}ms",
        "for": dice.choice(["5ms", "100ms", "700ms", "1500ms"]), **some_of(dice, keys, 0.6)}
    if event["target"] == "group":
        event["count"] = dice.choice([2, 3])
    return event


def draw_all_faults(seed: int) -> Scenario:
    dice = random.Random(seed)
    size = {"groups": dice.randint(1, 2), "gateways": dice.randint(1, 3)}
    events = [draw_event(dice) for _ in range(dice.randint(1, 4))]
    size["spares"] = sum({"replace": 1, "add_group": 3}.get(event["do"], 0) for event in events)
    tables: Scenario = [
        ("", {"seed": seed, "warmup": "1s", "duration": "6s"}),
        ("[cluster]", size | some_of(dice, CLUSTER)),
        ("[[sensors]]", {"count": 30, "rate": dice.choice([50.0, 500.0])} | some_of(dice, SENSOR)),
        ("[[sensors]]", {"name": "relay", "count": 5, "rate": 2.0} | some_of(dice, SENSOR)),
        ("[[chains]]", {"rate": dice.choice([0.0, 0.0, 50.0]), "hops": dice.randint(2, 4)}),
        ("[[readers]]", {"rate": 50.0}),
        ("[[readers]]", {"rate": 10.0} | some_of(dice, READER, 0.5)),
    ]
    return tables + [("[[events]]", event) for event in events]


def draw_sensors(dice: random.Random, lateness: int) -> list[Table]:
    def up_to(share: float) -> list[str]:
        return ["0ms", f"{round(1000 * lateness * share)}us"]

    rough: Table = {"loss": [0.001, 0.05], "duplicates": [0.01, 0.1],
                    "timing": ["offset", "poisson"]}
    kinds: list[Table] = [
        {"name": "reordered", "count": 60, "rate": 1000.0, "jitter": up_to(0.9)},
        {"name": "cellular", "count": 100, "rate": 25.0, "delay": up_to(1.5), "jitter": up_to(3)},
        {"name": "hot", "count": 2, "rate": 20_000.0, "jitter": up_to(dice.choice([0, 0.5]))},
        {"name": "tracked", "count": 60, "rate": 200.0, "clock": "unlocked", "delay": up_to(0.4),
         "clock_offset": ["-10ms", "10ms"], "clock_drift_ppm": [-100.0, 100.0],
         "delay_known": dice.random() < 0.5},
        {"name": "lying", "count": 40, "rate": 200.0, "clock_offset": ["-20ms", "20ms"]},
    ]
    pmus = {"count": dice.choice([40, 400]), "rate": dice.choice([50.0, 500.0]),
            "delay": up_to(dice.choice([0, 0.8]))}
    return [kind | some_of(dice, rough) for kind in [pmus, *dice.sample(kinds, dice.randint(1, 4))]]


def draw_traffic_event(dice: random.Random, names: list[str]) -> Table:
    of_gateways = ["pause", "kill", "cut"]
    do = dice.choice(["hold", "hold", "burst", "clock_step", "clock_unlock", *of_gateways])
    target = dice.choice(names) + dice.choice(["-*", "-*1"])
    event = {"do": do, "target": "gateway" if do in of_gateways else target,
             "at": dice.randrange(2500), "for": dice.choice([5, 100, 300, 700, 2000])}
    keys: dict[str, Table] = {
        "burst": {"factor": dice.choice([0.1, 5.0])},
        "clock_step": {"by": dice.choice(["-30ms", "-1ms", "1ms", "2s"])},
        "cut": {"direction": dice.choice(["both", "both", "in", "out"])},
    }
    return event | keys.get(do, {})


def stall_max_ms(events: list[Table], lateness: int) -> int:
    """The longest span of overlapping outages, twice the lateness, and some slack.

    A gateway's outage counts up to its grace. A killed one is out until its successor is ready,
    which may be as long. Reads that have yet to catch up with one outage also wait for the next.
    """
    settling = 2 * lateness + SLACK_MS
    longest, start, end = 0, 0, -settling
    for event in sorted(events, key=lambda each: int(each["at"])):
        if event["target"] != "gateway":
            continue
        if event["at"] >= end + settling:
            start = event["at"]
        lasts = GRACE_MS if event["do"] == "kill" else min(event["for"], GRACE_MS)
        end = max(end, event["at"] + lasts)
        longest = max(longest, end - start)
    return longest + settling


def draw_traffic(seed: int) -> Scenario:
    dice = random.Random(seed)
    lateness = dice.choice([2, 2, 10, 25])
    sensors = draw_sensors(dice, lateness)
    names = [kind.get("name", "pmu") for kind in sensors]
    events = [draw_traffic_event(dice, names) for _ in range(dice.randint(0, 4))]
    cluster = {"groups": dice.randint(1, 3), "gateways": dice.randint(1, 4),
               "lateness": f"{lateness}ms", "retention": "10s"}
    return [
        ("", {"seed": seed, "warmup": "2s", "duration": "6s",
              "stall_max": f"{stall_max_ms(events, lateness)}ms"}),
        ("[cluster]", cluster | some_of(dice, {"standby": [True], "gateway_skew": [1.0]})),
        *(("[[sensors]]", kind) for kind in sensors),
        ("[[chains]]", {"rate": dice.choice([0.0, 20.0, 200.0]), "hops": dice.randint(2, 4),
                        "gap": dice.choice(["200us", "2ms"])}),
        ("[[readers]]", {}),
        ("[[readers]]", {"with_late": True, "rate": 10.0, "age": ["0ms", "2s"], "recheck": 0.3,
                         "kind": dice.choice(["picture", "range"])}),
        *(("[[events]]", event | {key: f"{event[key]}ms" for key in ("at", "for")})
          for event in events),
    ]


def as_toml(scenario: Scenario) -> str:
    return "".join(
        heading + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        for heading, table in scenario)


def failures_of(scenario: Scenario, program: Path) -> list[str]:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(as_toml(scenario))
        file.flush()
        command = [str(program), "bench", file.name, "--json"]
        run = subprocess.run(command, capture_output=True, text=True)
    if not run.stdout:
        return [run.stderr.strip()]
    failures: list[str] = json.loads(run.stdout)["failures"]
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seed", type=int)
    parser.add_argument("--all-faults", action="store_true")
    parser.add_argument("--run", type=int, metavar="N", help="run N, from that seed on")
    parser.add_argument("--jobs", type=int, default=1, help="so many at once; each wants 4 cores")
    parser.add_argument("--program", type=Path,
                        default=Path(__file__).resolve().parent.parent / "build" / "freezeframe")
    options = parser.parse_args()
    draw = draw_all_faults if options.all_faults else draw_traffic
    if options.run is None:
        print(as_toml(draw(options.seed)), end="")
        return 0

    seeds = range(options.seed, options.seed + options.run)
    failed = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(lambda seed: failures_of(draw(seed), options.program), seeds)
        for seed, failures in zip(seeds, results):
            if failures:
                failed += 1
                print(f"seed {seed}: {'; '.join(failures)}", flush=True)
    print(f"{len(seeds)} scenarios from {options.seed}: {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
