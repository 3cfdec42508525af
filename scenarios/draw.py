#!/usr/bin/python3
"""Prints a small scenario with keys and events combined at random.

    scenarios/draw.py 7 > 7.toml && build/freezeframe bench 7.toml

Every fault is undone well before the end, so the run must pass and its last reads be answered.
"""

import json
import random
import sys
from typing import Any

Table = dict[str, Any]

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


def draw(seed: int) -> list[tuple[str, Table]]:
    dice = random.Random(seed)
    size = {"groups": dice.randint(1, 2), "gateways": dice.randint(1, 3)}
    events = [draw_event(dice) for _ in range(dice.randint(1, 4))]
    size["spares"] = sum({"replace": 1, "add_group": 3}.get(event["do"], 0) for event in events)
    tables: list[tuple[str, Table]] = [
        ("", {"seed": seed, "warmup": "1s", "duration": "6s"}),
        ("[cluster]", size | some_of(dice, CLUSTER)),
        ("[[sensors]]", {"count": 30, "rate": dice.choice([50.0, 500.0])} | some_of(dice, SENSOR)),
        ("[[sensors]]", {"name": "relay", "count": 5, "rate": 2.0} | some_of(dice, SENSOR)),
        ("[[chains]]", {"rate": dice.choice([0.0, 0.0, 50.0]), "hops": dice.randint(2, 4)}),
        ("[[readers]]", {"rate": 50.0}),
        ("[[readers]]", {"rate": 10.0} | some_of(dice, READER, 0.5)),
    ]
    return tables + [("[[events]]", event) for event in events]


if __name__ == "__main__":
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        sys.exit("usage: draw.py SEED")
    for heading, table in draw(int(sys.argv[1])):
        print(heading, *(f"{key} = {json.dumps(value)}" for key, value in table.items()), sep="\n")
