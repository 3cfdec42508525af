"""Boils an answer down to a few numbers, and works out with NumPy what those must be."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from data_sets import CHANNELS, SECOND, START, Array, Columns, DataSet

Mark = list[Any]
Answer = Callable[[], Mark]  # So that marking is not timed.

WINDOWS = 1000
WINDOW = SECOND // 2  # Of the short read.
SAG_BELOW = 200


def bits(column: Any) -> int:
    values = np.asarray(column)
    return int(values.view(f"u{values.itemsize}").sum(dtype="u8"))


def mark(table: Any, channels: Sequence[str]) -> Mark:
    """The count, and the sum of the bits of the times and of each channel."""
    return [len(table["time"])] + [bits(table[name]) for name in ["time", *channels]]


def total(marks: Sequence[Mark]) -> Mark:
    return [sum(each) % 2**64 for each in zip(*marks)]


def mark_summary(count: Any, least: Any, mean: Any, most: Any) -> Mark:
    full = np.asarray(count) > 0
    least, mean, most = (np.asarray(each, "f8")[full] for each in (least, mean, most))
    return [int(full.sum()), int(np.sum(count)), bits(least), bits(most), float(mean.sum())]


def agrees(found: Mark, wanted: Mark) -> bool:
    return len(found) == len(wanted) and all(
        np.isclose(one, other, 1e-7) if isinstance(other, float) else one == other
        for one, other in zip(found, wanted))


def mark_sags(data: DataSet, sensor: Array, time: Array) -> Mark:
    """Of the first of each series of these low records."""
    order = np.lexsort((time, sensor))
    sensor, time = sensor[order], time[order]
    begins = (sensor[1:] != sensor[:-1]) | (np.diff(time) > 1.5 * SECOND / data.rates[sensor[1:]])
    return mark({"time": time[np.r_[True, begins]]}, [])


class Truth:
    def __init__(self, data: DataSet, columns: Columns) -> None:
        self.data = data
        self.all = columns

    def _rows(self, rows: Any, channels: Sequence[str] = CHANNELS) -> Mark:
        return mark({name: self.all[name][rows] for name in ["time", *channels]}, channels)

    def _count_through(self, instant: int) -> int:
        return int(np.searchsorted(self.all["time"], instant, "right"))

    def picture(self, at: int) -> Mark:
        first, end = self._count_through(at - 22 * SECOND), self._count_through(at)
        latest = np.full(len(self.data.rates), -1)
        latest[self.all["sensor"][first:end]] = np.arange(first, end)
        assert latest.min() >= 0
        return self._rows(latest)

    def window(self, start: int, sensors: list[int]) -> Mark:
        first, end = self._count_through(start), self._count_through(start + WINDOW)
        return self._rows(first + np.flatnonzero(np.isin(self.all["sensor"][first:end], sensors)))

    def one(self, sensor: int) -> Mark:
        return self._rows(np.flatnonzero(self.all["sensor"] == sensor), ["v"])

    def summary(self, sensor: int | None, channels: list[str]) -> Mark:
        rows: Any = slice(None) if sensor is None else np.flatnonzero(self.all["sensor"] == sensor)
        cells = len(self.data.rates) * WINDOWS
        window = (self.all["time"][rows] - START - 1) // ((self.data.end - START) // WINDOWS)
        cell = self.all["sensor"][rows].astype("i8") * WINDOWS + window
        count, parts = np.bincount(cell, minlength=cells), []
        for name in channels:
            values = self.all[name][rows]
            least, most = np.full(cells, np.inf, "f4"), np.full(cells, -np.inf, "f4")
            np.minimum.at(least, cell, values)
            np.maximum.at(most, cell, values)
            mean = np.bincount(cell, values, cells) / np.maximum(count, 1)
            parts.append((count, least, mean, most))
        return mark_summary(*map(np.concatenate, zip(*parts)))

    def events(self) -> Mark:
        low = np.flatnonzero(self.all["v"] < SAG_BELOW)
        return mark_sags(self.data, self.all["sensor"][low], self.all["time"][low])

    def scan(self, channels: list[str], by_time: bool) -> Mark:
        return self._rows(slice(None), channels)

    def frame(self, end: int, by_time: bool) -> Mark:
        return self._rows(slice(0, self._count_through(end)))
