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


def values_json(sensor: str, number: int) -> str:
    rest = BALLAST_JSON[number % len(BALLAST)] if is_wide(sensor) else f'"x": {number * 7919}'
    return f'{{"n": {number}, {rest}}}'


def row_of(printed: Any) -> Row:
    sensor, values = printed["sensor"], printed["values"]
    number = int(values.pop("n"))
    rest = BALLAST[number % len(BALLAST)] if is_wide(sensor) else {"x": number * 7919}
    return Row(number, sensor, nanos(printed["stamp"]), nanos(printed["time"]), values == rest)


def nanos(instant: str) -> int:
    return _second(instant[:19]) + int(instant[20:29])


@functools.cache
def _second(text: str) -> int:
    return int(datetime.fromisoformat(text + "+00:00").timestamp()) * 10**9
