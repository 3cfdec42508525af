"""The two data sets, as one array for each column, in order of time.

`fleet` has 2,000 sensors at five rates, and 400,000 records a second. Some jitter, and a tenth fall
silent for a while. `long` has 8 phasor units at 60 records a second. Each has 200 sags.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]
Columns = dict[str, Array]

SECOND = 10**9
START = 1_700_000_000 * SECOND
CHANNELS = ["v", "i", "deg", "hz", "p", "q"]


class Kind(NamedTuple):
    sensors: int
    rate: int
    jitter_us: int
    has_own_phase: bool


KINDS = {
    "fleet": [Kind(150, 1000, 0, True), Kind(150, 1000, 10, True), Kind(400, 120, 0, False),
              Kind(800, 60, 0, False), Kind(400, 10, 5000, True), Kind(100, 1, 5000, True)],
    "long": [Kind(8, 60, 0, False)],
}
USUAL_SECONDS = {"fleet": 250, "long": 86_400}
SECONDS_AT_ONCE = {"fleet": 1, "long": 900}


@dataclass
class DataSet:
    name: str
    seconds: int
    seed: int = 1

    def __post_init__(self) -> None:
        self.rates = self._for_each_sensor("rate")
        self.names = np.array([f"s{number:04}" for number in range(len(self.rates))], object)
        self.end = START + self.seconds * SECOND

    @property
    def label(self) -> str:
        return f"{self.name}-{self.seconds}s-{self.seed}"

    def columns(self, scratch: Path) -> Columns:
        """They are made once, and kept in `scratch`."""
        folder = scratch / f"data-{self.label}"
        if not folder.exists():
            parts = list(self._parts())
            folder.mkdir(parents=True)
            for name in list(parts[0]):
                np.save(folder / name, np.concatenate([part.pop(name) for part in parts]))
        return {path.stem: np.load(path, mmap_mode="r") for path in folder.glob("*.npy")}

    def _for_each_sensor(self, field: str) -> Array:
        return np.concatenate([np.full(kind.sensors, getattr(kind, field))
                               for kind in KINDS[self.name]])

    def _parts(self) -> Iterator[Columns]:
        random, rate, count = np.random.default_rng(self.seed), self.rates, len(self.rates)
        step = SECONDS_AT_ONCE[self.name]
        jitter, own = self._for_each_sensor("jitter_us"), self._for_each_sensor("has_own_phase")
        phase = np.where(own, random.random(count) * 0.8e9 / rate, 0).astype("i8") // 1000 * 1000
        level, load, turn = (random.uniform(*ends, count).astype("f4")
                             for ends in ((225, 240), (100, 900), (0, 6.28)))
        silent = np.where(random.random(count) < 0.1, random.uniform(5, self.seconds, count), 1e9)
        back = silent + random.uniform(2, 20, count)
        sags = [(random.integers(count), random.uniform(1, self.seconds - 1)) for _ in range(200)]
        sensor = np.repeat(np.arange(count, dtype="u4"), rate * step)
        report = np.concatenate([np.arange(each * step) for each in rate])
        within = report * SECOND // rate[sensor] + (phase + np.where(own, 1000, 10**6))[sensor]
        for first in range(0, self.seconds, step):
            time = START + first * SECOND + within
            time += (random.random(len(time)) * jitter[sensor]).astype("i8") * 1000
            at = (time - START) / 1e9
            kept = ((at <= silent[sensor]) | (at >= back[sensor])) & (time <= self.end)
            order = np.flatnonzero(kept)[np.argsort(time[kept], kind="stable")]
            who, time, at = sensor[order], time[order], at[order]

            def noise(size: float, rows: int = len(time)) -> Array:
                return random.standard_normal(rows, np.float32) * np.float32(size)

            slow = np.sin((at / 30 % (2 * np.pi)).astype("f4") + turn[who])
            v = level[who] + 2 * slow + noise(0.02)
            for each, began in sags:
                if first - 1 < began < first + step:
                    v[(who == each) & (at > began) & (at < began + 0.12)] -= 80
            i = load[who] * (1 + np.float32(0.1) * slow) + noise(0.2)
            deg = ((at * 3.6 + turn[who] * 57) % 360 - 180).astype("f4") + noise(0.005)
            swing = np.sin((at / 11 % (2 * np.pi)).astype("f4"))
            hz = 60 + np.float32(0.02) * swing + noise(0.0003)
            p = v * i * np.float32(0.00164)
            yield {"sensor": who, "time": time, "v": v, "i": i, "deg": deg, "hz": hz, "p": p,
                   "q": p * np.float32(0.3) + noise(0.05)}
