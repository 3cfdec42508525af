"""The columns that the library makes of records, as arrays."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from . import _native
from .catalog import as_array
from .table import Array, Column, Labels, Sparse

Buffers = Sequence[Sequence[_native.Buffer]]  # Each column's values, missing rows and texts.


def _texts(ends: Array, joined: bytes) -> Array:
    texts = np.full(len(ends), "", object)
    lengths = np.diff(ends.astype(np.int64), prepend=0)
    for row in np.flatnonzero(lengths):
        texts[row] = joined[ends[row] - lengths[row]:ends[row]].decode()
    return texts


class RecordColumns:
    def __init__(self, native: _native.RecordTable, categorical: bool) -> None:
        self.native = native
        self._categorical = categorical
        self._specs = native.columns()
        self._labels = {name: np.array(native.labels(place), object)
                        for place, (name, kind, _) in enumerate(self._specs) if kind == "label"}
        self.units = {name: unit for name, _, unit in self._specs}

    def of(self, buffers: Buffers, writable: bool = False) -> dict[str, Column]:
        """Writable ones are for one conversion, which may then take them without a copy."""
        columns: dict[str, Column] = {}
        for (name, kind, _), (data, missing, texts) in zip(self._specs, buffers):
            if kind == "label":
                codes = as_array(data, np.int32)
                columns[name] = Labels(codes, self._labels[name], self._categorical)
                continue
            values = (_texts(as_array(data, np.uint32), as_array(texts, np.uint8).tobytes())
                      if kind == "text" else as_array(data, kind))
            values.flags.writeable = writable
            mask = as_array(missing, bool)
            columns[name] = Sparse(values, mask) if mask.any() else values
        return columns
