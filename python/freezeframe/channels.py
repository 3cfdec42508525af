"""A record's values are its channels' bytes, end to end: to NumPy, a structured type."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from .errors import Invalid
from .table import Array

Channel = tuple[str, str, int]  # Its name, its type and its size in bytes.

_FORMATS = {"float32": "<f4", "float64": "<f8", "int64": "<i8", "uint16": "<u2", "bool": "?"}
_TYPES = {np.dtype(code): name for name, code in _FORMATS.items()}
_FORMATS.update(int16="<i2", int32="<i4")  # Only a channel that is given a scale gets these.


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


def counts_channel_of(name: str, dtype: npt.DTypeLike) -> Channel:
    given = np.dtype(dtype)
    if given.name not in ("int16", "int32"):
        raise Invalid(f"channel {name!r} has a scale, so it must be int16 or int32, not {given}")
    return name, given.name, given.itemsize


def _has_a_nul(name: str) -> Invalid:
    return Invalid(f"channel {name!r} cannot take text with a NUL, which marks its end")


def _convert(name: str, values: Array, target: np.dtype[Any]) -> Array:
    """Only a float is ever rounded, and only for a channel that was declared float32."""
    if target.kind == "S":
        encoded = np.char.encode(values) if values.dtype.kind == "U" else None
        if encoded is None or encoded.itemsize > target.itemsize:
            raise Invalid(f"channel {name!r} takes text of up to {target.itemsize} bytes")
        codes = np.frombuffer(encoded.tobytes(), np.uint8)
        if np.count_nonzero(codes) != np.char.str_len(encoded).sum():
            raise _has_a_nul(name)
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
        if values.dtype.kind == "f" and target == np.float64:
            changed = (converted != values) & ~np.isnan(values)
        elif values.dtype.kind == target.kind == "f":
            changed = np.isinf(converted) != np.isinf(values)
        else:
            changed = (converted.astype(values.dtype) != values) | ((converted < 0) != (values < 0))
    if changed.any():
        value = values.flat[changed.argmax()]
        raise Invalid(f"channel {name!r} is {target}, which cannot hold {value} exactly")
    return converted


def _check_present(name: str, given: Any) -> None:
    """NumPy would make up a value for these."""
    if np.ma.is_masked(given):  # type: ignore[no-untyped-call]
        raise Invalid(f"channel {name!r} has masked values; fill them, with NaN for example")
    if isinstance(given, bytes) and not given:
        raise Invalid(f"channel {name!r} cannot take empty bytes")
    if isinstance(given, str) and "\0" in given:
        raise _has_a_nul(name)


def _check_not_rounded(name: str, given: Any, column: Array) -> None:
    """A table's column of integers becomes floats on its way to NumPy, if it has a null."""
    if isinstance(given, np.ndarray) or column.dtype.kind != "f" or column.ndim != 1:
        return
    if not (np.abs(column) >= 2**53).any():
        return
    items = given.to_pylist() if hasattr(given, "to_pylist") else list(given)
    for item, number in zip(items, column.tolist()):
        if isinstance(item, (int, np.integer)) and int(item) != number:
            raise Invalid(f"channel {name!r} has {item} beside a null, which would round it")


def _parts(name: str, given: Any, rows: int) -> Iterator[tuple[Any, Array]]:
    """Rows and their values, a type at a time. NumPy would round or pad a list to fit one type."""
    _check_present(name, given)
    column = np.asarray(given, None if hasattr(given, "__array__") or np.isscalar(given) else "O")
    _check_not_rounded(name, given, column)
    if column.shape not in ((), (rows,)):
        raise Invalid(f"channel {name!r} has shape {column.shape}, for {rows} records")
    if column.dtype != object or column.ndim == 0:
        yield slice(None), column
        return
    items = column.tolist()
    types = set(map(type, items))
    if types == {str}:
        _check_present(name, "".join(items))
    if types in ({float}, {bool}, {str}, {int}):
        alike = np.asarray(items)
        if types != {int} or alike.dtype.kind == "i":
            yield slice(None), alike
            return
    rows_by_type: dict[np.dtype[Any], list[int]] = {}
    for row, item in enumerate(items):
        _check_present(name, item)
        if (single := np.asarray(item)).ndim > 0:
            raise Invalid(f"row {row}: channel {name!r} has {item!r}, which is not one value")
        rows_by_type.setdefault(single.dtype, []).append(row)
    for dtype, chosen in rows_by_type.items():
        yield chosen, np.asarray([items[row] for row in chosen], dtype)


def pack(values: Mapping[str, npt.ArrayLike], dtype: np.dtype[np.void], rows: int) -> Array:
    """The bytes of `rows` records. A single value stands for all rows."""
    names = dtype.names or ()
    if set(values) != set(names):
        raise Invalid(f"the sensor's channels are {list(names)}, not {list(values)}")
    packed = np.empty(rows, dtype)
    for name in names:
        for chosen, part in _parts(name, values[name], rows):
            packed[name][chosen] = _convert(name, part, dtype[name])
    return packed.view(np.uint8) if dtype.itemsize else np.empty(0, np.uint8)
