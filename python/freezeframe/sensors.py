"""What a dataset holds: its sensors, and the span of its records."""

from __future__ import annotations

import json
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from .catalog import Catalog
from .forks import FoundOnce
from .table import Array, Labels, Table


class _Ends(NamedTuple):
    first: np.datetime64 | None
    last: np.datetime64 | None
    stable: np.datetime64


class Extent(_Ends):
    """The stamps of the first record that has not expired and of the last, and the frontier."""

    # The parts of `span` that can be read. There are several if time within it has expired.
    spans: list[tuple[np.datetime64, np.datetime64]]

    @property
    def span(self) -> tuple[np.datetime64, np.datetime64]:
        """The `t0` and `t1` that give every record, since a read leaves out its start."""
        if self.first is None or self.last is None:
            return self.stable, self.stable
        return self.first - np.timedelta64(1, "ns"), self.last

    @classmethod
    def of(
        cls, first: int | None, last: int | None, stable: int, spans: list[tuple[int, int]]
    ) -> Extent:
        ends = [None if at is None else np.datetime64(at, "ns") for at in (first, last)]
        extent = cls(ends[0], ends[1], np.datetime64(stable, "ns"))
        extent.spans = [(np.datetime64(t0, "ns"), np.datetime64(t1, "ns")) for t0, t1 in spans]
        return extent


class Channel(NamedTuple):
    name: str
    type: str
    unit: str


class Sensor(str):
    """A sensor's name, which also knows the rest of its entry in the catalogue."""

    _catalog: Catalog
    _id: int

    def __new__(cls, catalog: Catalog, sensor: int) -> Sensor:
        name = super().__new__(cls, catalog.names[sensor])
        name._catalog, name._id = catalog, sensor
        return name

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (self.name,)

    @FoundOnce
    def entry(self) -> Mapping[str, Any]:
        """As `sensors --json` gives it, without what its gateway reports."""
        entry = json.loads(self._catalog.dataset.entry(self._id))["sensors"][0]
        return {key: value for key, value in entry.items() if key not in ("clock", "rejected")}

    @property
    def name(self) -> str:
        return str(self)

    @property
    def channels(self) -> list[Channel]:
        units = self.units
        return [Channel(each["name"], each["type"], units[each["name"]])
                for each in self.entry["channels"]]

    @property
    def units(self) -> dict[str, str]:
        return dict(self._catalog.units[self._catalog.schema_of[self._id]])

    @property
    def tags(self) -> dict[str, str]:
        return dict(self.entry["tags"])

    @property
    def rate(self) -> float:
        """Records a second; zero if it reports only when something happens."""
        return float(self._catalog.rates[self._id])


class SensorList(list[Sensor]):
    def __init__(self, catalog: Catalog, ids: Array) -> None:
        super().__init__(Sensor(catalog, sensor) for sensor in ids.tolist())

    def __reduce__(self) -> tuple[Any, ...]:
        return list, ([sensor.name for sensor in self],)

    def table(self) -> Table:
        """A row for each channel: sensor, channel, type, unit, rate, and each "tags.KEY"."""
        channels = [sensor.channels for sensor in self]
        owner = np.repeat(np.arange(len(self)), [len(each) for each in channels]).astype(np.intp)

        def of_sensors(texts: list[str | None]) -> Labels:
            return Labels(owner, np.array(texts, object))

        def of_channels(field: int) -> Labels:
            texts = [channel[field] for each in channels for channel in each]
            return Labels(np.arange(len(owner)), np.array(texts, object))

        keys = sorted({key for sensor in self for key in sensor.tags})
        return Table({
            "sensor": of_sensors([sensor.name for sensor in self]),
            "channel": of_channels(0), "type": of_channels(1), "unit": of_channels(2),
            "rate": np.array([sensor.rate for sensor in self], float)[owner],
            **{f"tags.{key}": of_sensors([each.tags.get(key) for each in self]) for key in keys},
        })
