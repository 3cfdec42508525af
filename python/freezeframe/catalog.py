"""A dataset's catalogue as arrays, which turns records into named, typed columns."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from . import _native
from .channels import dtype_of
from .errors import Unavailable
from .table import Array, Column, Labels, Sparse

_RESERVED = {"sensor", "stamp", "time", "state", "reason", "flags"}
_STATES = np.array(["ok", "stale"], object)
_STALE_AFTER_PERIODS = 1.5


def as_array(buffer: _native.Buffer, dtype: Any) -> Array:
    return np.frombuffer(buffer, dtype)  # type: ignore[call-overload, no-any-return]


def _common_type(types: set[np.dtype[Any]]) -> np.dtype[Any] | None:
    """One that holds all of these exactly, if there is one."""
    kinds = {dtype.kind for dtype in types}
    if len(types) > 1 and kinds != {"S"} and (kinds & {"S", "V"} or {"i", "f"} <= kinds):
        return None
    return np.result_type(*types)


class Catalog:
    def __init__(self, dataset: _native.Dataset) -> None:
        names, rates, schema_indexes, schemas = dataset.describe()
        self.dataset = dataset
        self.names = np.array(names, object)
        self.names.flags.writeable = False
        self.rates = as_array(rates, np.float64)
        self.schema_of = as_array(schema_indexes, np.uint32)
        self.schemas = [dtype_of(channels) for channels, _ in schemas]
        self.units = [{channel[0]: unit for channel, unit in zip(*schema)} for schema in schemas]

    def select(self, globs: list[str], tags: dict[str, str], *classes: str) -> Array:
        return as_array(self.dataset.select(globs, tags, list(classes)), np.uint32)

    def schemas_among(self, sensors: Array) -> list[int]:
        if len(self.schemas) == 1 and len(sensors) > 0:
            return [0]
        return [int(index) for index in np.flatnonzero(np.bincount(self.schema_of[sensors]))]

    def states(self, sensors: Array, stamps: Array, at: int) -> Column:
        rates = self.rates if len(sensors) == len(self.rates) else self.rates.take(sensors)
        stale = (at - stamps) * rates > _STALE_AFTER_PERIODS * 1e9
        if len(stale) > 0 and not stale.any():
            return np.broadcast_to(_STATES[:1], len(stale))
        return Labels(stale.view(np.uint8), _STATES)

    def columns(
        self, records: Mapping[str, _native.Buffer], schemas: Sequence[int] | None = None
    ) -> tuple[dict[str, Column], dict[str, str]]:
        """With the channels of `schemas`, or else of the sensors there; and their units."""
        sensors = as_array(records["sensor"], np.uint32)
        if len(sensors) > 0 and sensors.max() >= len(self.names):
            raise Unavailable(f"the directory could not give the name of sensor {sensors.max()}")
        columns: dict[str, Column] = {
            "sensor": Labels(sensors, self.names),
            "stamp": as_array(records["stamp"], "M8[ns]"),
            "time": as_array(records["time"], "M8[ns]"),
            "flags": as_array(records["flags"], np.uint32),
        }
        schemas = self.schemas_among(sensors) if schemas is None else schemas
        values = as_array(records["values"], np.uint8)
        if len(schemas) == 1:
            dtype = self.schemas[schemas[0]]
            rows: Array = np.ndarray(len(sensors), dtype, values)
            units = {_heading(name): unit for name, unit in self.units[schemas[0]].items()}
            return columns | {_heading(name): rows[name] for name in dtype.names or ()}, units
        offsets = as_array(records["offset"], np.int64)
        channels, units = self._mixed_channels(schemas, self.schema_of[sensors], offsets, values)
        return columns | channels, units

    def _mixed_channels(
        self, schemas: Sequence[int], schema_of_row: Array, offsets: Array, values: Array
    ) -> tuple[dict[str, Column], dict[str, str]]:
        types: dict[str, dict[str, set[np.dtype[Any]]]] = {}  # By name, and then by unit.
        for index in schemas:
            for name, unit in self.units[index].items():
                types.setdefault(name, {}).setdefault(unit, set()).add(self.schemas[index][name])

        columns: dict[str, Sparse] = {}
        units: dict[str, str] = {}
        for index in schemas:
            dtype = self.schemas[index]
            rows = np.flatnonzero(schema_of_row == index)
            # A record starting at every byte, of which the offsets pick the real ones.
            starts = max(len(values) - dtype.itemsize + 1, 0)
            anywhere: Array = np.ndarray(starts, f"V{dtype.itemsize}", values, strides=(1,))
            picked: Array = np.ndarray(len(rows), dtype, anywhere[offsets[rows]])
            for name, unit in self.units[index].items():
                common = _common_type(types[name][unit])
                heading = _heading(name) + (f" [{unit}]" if unit and len(types[name]) > 1 else "")
                heading += f":{dtype[name].name}" if common is None else ""
                units[heading] = unit
                if heading not in columns:
                    blank = np.zeros(len(offsets), dtype[name] if common is None else common)
                    columns[heading] = Sparse(blank, np.ones(len(offsets), bool))
                columns[heading].values[rows] = picked[name]
                columns[heading].missing[rows] = False
        return {
            heading: column if column.missing.any() else column.values
            for heading, column in columns.items()
        }, units


def _heading(channel: str) -> str:
    clash = channel in _RESERVED or channel.startswith("values.")
    return f"values.{channel}" if clash else channel
