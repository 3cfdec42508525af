"""A record's values are its channels' bytes, end to end: to NumPy, a structured type."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from .errors import Invalid
from .table import Array

Channel = tuple[str, str, int]  # Its name, its type and its size in bytes.

_FORMATS = {"float32": "<f4", "float64": "<f8", "int64": "<i8", "uint16": "<u2", "bool": "?"}
_TYPES = {np.dtype(code): name for name, code in _FORMATS.items()}


def dtype_of(channels: Sequence[Channel]) -> np.dtype[np.void]:
    return np.dtype([
        (name, _FORMATS.get(kind, f"S{size}" if kind == "text" else f"V{size}"))
        for name, kind, size in channels
    ])


def channel_of(name: str, dtype: npt.DTypeLike) -> Channel:
    """The narrowest channel that holds any value of `dtype`."""
    given = np.dtype(dtype).newbyteorder("=")
    if given.kind == "U":
        return name, "text", given.itemsize // 4  # A byte for each character.
    if given.kind in "SV" and given.names is None:
        return name, "blob", given.itemsize
    if given not in _TYPES and given.kind in "iuf":
        given = np.dtype("f4" if given == np.float16 else "f8" if given.kind == "f" else "i8")
    if given not in _TYPES:
        raise Invalid(f"channel {name!r} is of type {given}, not a number, text or bytes")
    return name, _TYPES[given], given.itemsize


def _convert(name: str, values: Array, target: np.dtype[Any]) -> Array:
    """Only a float is ever rounded, and only for a channel that was declared float32."""
    if target.kind == "S":
        encoded = np.char.encode(values) if values.dtype.kind == "U" else None
        if encoded is None or encoded.itemsize > target.itemsize:
            raise Invalid(f"channel {name!r} takes text of up to {target.itemsize} bytes")
        return encoded
    if target.kind == "V":
        if values.dtype.kind not in "SV" or values.itemsize != target.itemsize:
            raise Invalid(f"channel {name!r} takes exactly {target.itemsize} bytes")
        return values.view(target)
    if values.dtype == target:
        return values
    if values.dtype.kind not in "biuf":
        raise Invalid(f"channel {name!r} takes numbers that fit {target}, not {values.dtype}")
    with np.errstate(all="ignore"):
        converted = values.astype(target)
        if values.dtype.kind == target.kind == "f":
            changed = np.isinf(converted) != np.isinf(values)
        else:
            changed = (converted.astype(values.dtype) != values) | ((converted < 0) != (values < 0))
    if changed.any():
        value = values.flat[changed.argmax()]
        raise Invalid(f"channel {name!r} is {target}, which cannot hold {value} exactly")
    return converted


def pack(values: Mapping[str, npt.ArrayLike], dtype: np.dtype[np.void], rows: int) -> Array:
    """The bytes of `rows` records. A single value stands for all rows."""
    names = dtype.names or ()
    if set(values) != set(names):
        raise Invalid(f"the sensor's channels are {list(names)}, not {list(values)}")
    packed = np.empty(rows, dtype)
    for name in names:
        if np.ma.is_masked(values[name]):  # type: ignore[no-untyped-call]
            raise Invalid(f"channel {name!r} has masked values; fill them, with NaN for example")
        column = np.asarray(values[name])
        if column.shape not in ((), (rows,)):
            raise Invalid(f"channel {name!r} has shape {column.shape}, for {rows} records")
        packed[name] = _convert(name, column, dtype[name])
    return packed.view(np.uint8) if dtype.itemsize else np.empty(0, np.uint8)
