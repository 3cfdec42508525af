"""The columns that the library makes of records, as arrays."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Optional

import numpy as np

from . import _native
from .catalog import as_array
from .table import Array, Column, Labels, Sparse

# Each column's values, missing rows and texts. A range may leave out values that need no memory:
# times that equal their stamps, and sensors or flags that are all zero.
Buffers = Sequence[tuple[Optional[_native.Buffer], _native.Buffer, _native.Buffer]]


def _texts(ends: Array, joined: bytes) -> Array:
    texts = np.full(len(ends), "", object)
    lengths = np.diff(ends.astype(np.int64), prepend=0)
    for row in np.flatnonzero(lengths):
        texts[row] = joined[ends[row] - lengths[row]:ends[row]].decode()
    return texts


def _rows_in(range_buffers: Buffers) -> int:
    stamps = range_buffers[1][0]
    assert stamps is not None
    return len(as_array(stamps, "i8"))


class RecordColumns:
    def __init__(self, native: _native.RecordTable, categorical: bool) -> None:
        self.native = native
        self._zeros = np.zeros(0, "u4")  # For every chunk that has none of its own.
        self._specs = native.columns()
        self._labels = {name: Labels(self._zeros, np.array(native.labels(place), object),
                                     categorical)
                        for place, (name, kind, _) in enumerate(self._specs) if kind == "label"}
        self.units = {name: unit for name, _, unit in self._specs}

    def _shared_zeros(self, rows: int) -> Array:
        zeros = self._zeros
        if len(zeros) < rows:
            zeros = np.zeros(rows, "u4")
            zeros.flags.writeable = False
            self._zeros = zeros
        return zeros[:rows]

    def of(self, buffers: Buffers, writable: bool = False) -> dict[str, Column]:
        """Writable ones are for one conversion, which may then take them without a copy."""
        columns: dict[str, Column] = {}
        for (name, kind, _), (data, missing, texts) in zip(self._specs, buffers):
            if data is None and name == "time":
                columns[name] = columns["stamp"]
                continue
            stored = {"label": "i4", "text": "u4"}.get(kind, kind)
            values = (self._shared_zeros(_rows_in(buffers)).view(stored) if data is None
                      else as_array(data, stored))
            if kind == "label":
                columns[name] = self._labels[name].with_codes(values)
                continue
            if kind == "text":
                values = _texts(values, as_array(texts, np.uint8).tobytes())
            values.flags.writeable = writable
            mask = as_array(missing, bool)
            columns[name] = Sparse(values, mask) if mask.any() else values
        return columns
