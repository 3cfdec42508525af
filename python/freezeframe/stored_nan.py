"""Tells a record's NaN from the NaN that pandas has for a channel that a sensor lacks.

A record's gets one bit of payload, which survives slicing, `concat` and a change of width.
"""

from typing import Any

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]


def _bits(values: Array) -> tuple[Array, Any]:
    """A view of the floats' bits, and the mark: the bit below the one that makes a NaN quiet."""
    bits = values.view(f"u{values.itemsize}")
    return bits, bits.dtype.type(1 << (np.finfo(values.dtype).nmant - 2))


def _is_nan(values: Array, with_mark: bool) -> Array:
    """Which are quiet NaN, of either sign, with no other payload."""
    bits, mark = _bits(values)
    quiet = _bits(np.abs(np.array([np.nan], values.dtype)))[0][0]
    unsigned = bits & ~bits.dtype.type(1 << (8 * values.itemsize - 1))
    found: Array = unsigned == (quiet | mark if with_mark else quiet)
    return found


def _flip(values: Array, with_mark: bool) -> None:
    if len(values) > 0 and np.isnan(values.max()):
        bits, bit = _bits(values)
        bits[_is_nan(values, with_mark)] ^= bit


def mark(values: Array) -> None:
    _flip(values, with_mark=False)


def unmarked(values: Array) -> Array:
    copy = values.copy()
    _flip(copy, with_mark=True)
    return copy


def is_filler(values: Array) -> Array:
    return _is_nan(values, with_mark=False)
