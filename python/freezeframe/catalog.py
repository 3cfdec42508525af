"""A dataset's catalogue as arrays, which turns records into named, typed columns."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

from . import _native
from .channels import dtype_of
from .table import Array, Column, Labels

_RESERVED = {"sensor", "stamp", "time", "state", "reason", "flags"}
_STATES = np.array(["ok", "stale"], object)
_STALE_AFTER_PERIODS = 1.5


def as_array(buffer: _native.Buffer, dtype: Any) -> Array:
    return np.frombuffer(buffer, dtype)  # type: ignore[call-overload, no-any-return]


class Catalog:
    """Its arrays have a place for each sensor that it holds. If that is all, a place is an id."""

    def __init__(self, dataset: _native.Dataset) -> None:
        names, rates, schema_indexes, schemas, ids = dataset.describe()
        self.dataset = dataset
        self._ids = as_array(ids, np.uint32)
        self.names = np.array(names, object)
        self.names.flags.writeable = False
        self.rates = as_array(rates, np.float64)
        self.schema_of = as_array(schema_indexes, np.uint32)
        self.schemas = [dtype_of(channels) for channels, _ in schemas]
        self.units = [{channel[0]: unit for channel, unit in zip(*schema)} for schema in schemas]

    def select(self, globs: list[str], tags: dict[str, str], *classes: str) -> Array:
        return as_array(self.dataset.select(globs, tags, list(classes)), np.uint32)

    def places_of(self, sensors: Array) -> Array:
        if len(self._ids) == 0:
            return sensors
        return np.searchsorted(self._ids, sensors).astype(sensors.dtype)

    def names_of(self, sensors: Array) -> Labels:
        return Labels(self.places_of(sensors), self.names)

    def schemas_among(self, sensors: Array) -> list[int]:
        if len(self.schemas) == 1 and len(sensors) > 0:
            return [0]
        counts = np.bincount(self.schema_of[self.places_of(sensors)])
        return [int(index) for index in np.flatnonzero(counts)]

    def states(self, sensors: Array, stamps: Array, at: int) -> Column:
        rates = (self.rates if len(sensors) == len(self.rates)
                 else self.rates.take(self.places_of(sensors)))
        stale = (at - stamps) * rates > _STALE_AFTER_PERIODS * 1e9
        if len(stale) > 0 and not stale.any():
            return np.broadcast_to(_STATES[:1], len(stale))
        return Labels(stale.view(np.uint8), _STATES)

    def views_of_alike(
        self, records: Mapping[str, _native.Buffer], schema: int, at: int
    ) -> tuple[dict[str, Column], dict[str, str]]:
        """The columns and units of a picture whose sensors are all alike, with no copy."""
        sensors = as_array(records["sensor"], np.uint32)
        dtype = self.schemas[schema]
        rows: Array = np.ndarray(len(sensors), dtype, as_array(records["values"], np.uint8))
        return {
            "sensor": self.names if len(sensors) == len(self.names) else self.names_of(sensors),
            "stamp": as_array(records["stamp"], "M8[ns]"),
            "time": as_array(records["time"], "M8[ns]"),
            "state": self.states(sensors, as_array(records["stamp"], np.int64), at),
            "flags": as_array(records["flags"], np.uint32),
            **{_heading(name): rows[name] for name in dtype.names or ()},
        }, {_heading(name): unit for name, unit in self.units[schema].items()}


def _heading(channel: str) -> str:
    clash = channel in _RESERVED or channel.startswith(("values.", "units."))
    return f"values.{channel}" if clash else channel
