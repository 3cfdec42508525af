"""The values of each record follow from its number, so any row can be checked by itself."""

import functools
import json
import random
from datetime import datetime
from typing import Any

from .record import Row


def _ballast(seed: int) -> dict[str, int]:
    draw = random.Random(seed).getrandbits
    return {f"c{channel}": draw(30) * 2 + 1 for channel in range(256)}


# Wide records fill the logs, so that history is rewritten, copied and repaired within a run.
BALLAST = [_ballast(seed) for seed in range(61)]
BALLAST_JSON = [json.dumps(each)[1:-1] for each in BALLAST]


def is_wide(sensor: str) -> bool:
    return sensor.endswith("/wide")


def is_level(sensor: str) -> bool:
    return sensor.endswith("/level")


def level_of(number: int) -> float:
    """A sawtooth of a few seconds for triggers to watch, in fractions that no plain sum keeps."""
    return number % 3001 / 7


def values_of(sensor: str, number: int) -> dict[str, float]:
    if is_level(sensor):
        return {"n": number, "v": level_of(number)}
    rest = BALLAST[number % len(BALLAST)] if is_wide(sensor) else {"x": number * 7919}
    return {"n": number, **rest}


def values_json(sensor: str, number: int) -> str:
    if not is_wide(sensor):
        return json.dumps(values_of(sensor, number))
    return f'{{"n": {number}, {BALLAST_JSON[number % len(BALLAST)]}}}'


def row_of(printed: Any) -> Row:
    sensor, values = printed["sensor"], printed["values"]
    number = int(values["n"])
    return Row(number, sensor, nanos(printed["stamp"]), nanos(printed["time"]),
               intact=values == values_of(sensor, number))


def nanos(instant: str) -> int:
    return _second(instant[:19]) + int(instant[20:29])


@functools.cache
def _second(text: str) -> int:
    return int(datetime.fromisoformat(text + "+00:00").timestamp()) * 10**9
