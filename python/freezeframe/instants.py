"""Instants and durations as whole nanoseconds. None passes through a float."""

from __future__ import annotations

import datetime
from typing import Any, Literal, Union

import numpy as np
import numpy.typing as npt

from . import _native
from .errors import Invalid

Instant = Union[str, int, "np.integer[Any]", datetime.datetime, np.datetime64]
Duration = Union[str, datetime.timedelta, np.timedelta64, Literal[0]]

_TIME_LIMIT = 2**62 - 1  # Instants lie strictly within this many nanoseconds of 1970.
ALL_TIME = (-_TIME_LIMIT, _TIME_LIMIT - 1)


def to_nanos(instant: Instant, zone: str) -> int:
    """Text or a datetime that names no zone is in `zone`. A datetime64 is in UTC."""
    if type(instant) is int and -_TIME_LIMIT < instant < _TIME_LIMIT:
        return instant
    if isinstance(instant, str):
        text = instant
    elif isinstance(instant, datetime.datetime):  # Also a pandas.Timestamp, to the nanosecond.
        text = instant.isoformat()
    elif isinstance(instant, np.datetime64):
        return int(array_to_nanos(np.array([instant]))[0])
    elif isinstance(instant, (int, np.integer)) and not isinstance(instant, bool):
        text = f"@{instant}"
    else:
        raise TypeError(
            "an instant is text, whole nanoseconds since 1970, a datetime, a numpy.datetime64 or "
            f"a pandas.Timestamp, not {type(instant).__name__}"
        )
    return _native.parse_instant(text, zone)


def array_to_nanos(times: npt.NDArray[Any]) -> npt.NDArray[np.int64]:
    """From datetime64 of any unit, or whole nanoseconds."""
    if times.dtype.kind not in "Miu":
        raise TypeError(f"times are datetime64 or whole nanoseconds, not {times.dtype}")
    nanos = times.astype("M8[ns]" if times.dtype.kind == "M" else np.int64, copy=False)
    counts = nanos.view(np.int64)
    bad = (counts <= -_TIME_LIMIT) | (counts >= _TIME_LIMIT)
    if nanos is not times:  # NumPy overflows silently.
        bad |= nanos.astype(times.dtype) != times
    if bad.any():
        row = int(bad.argmax())
        raise Invalid(f"row {row}: {times[row]} is not a nanosecond between 1823 and 2116")
    return np.ascontiguousarray(counts)


def wall_to_nanos(times: npt.NDArray[Any], zone: str) -> npt.NDArray[np.int64]:
    """From datetime64 that stand for what the clocks of `zone` showed."""
    nanos = array_to_nanos(times)
    if zone == "UTC":
        return nanos
    # Zones change their offset only on the minute, so each minute is looked up once.
    minutes, minute_of_row = np.unique(nanos.view("M8[ns]").astype("M8[m]"), return_inverse=True)
    starts = np.array([to_nanos(str(minute), zone) for minute in minutes], np.int64)
    shifts = starts - array_to_nanos(minutes)
    return np.asarray(nanos + shifts[minute_of_row])


def each_to_nanos(instants: Any, zone: str) -> npt.NDArray[np.int64]:
    """What `to_nanos` gives for each item of a list, an array or a column."""
    if np.ma.is_masked(instants):  # type: ignore[no-untyped-call]
        raise Invalid("some times are masked")
    if hasattr(instants, "__array__"):
        # A pandas column with a zone gives its instants in UTC as `values`.
        times = np.asarray(getattr(instants, "values", instants))
        if times.dtype.kind not in "OU":
            first: Any = next(iter(instants), None)
            first = first.as_py() if hasattr(first, "as_py") else first  # Arrow's.
            on_a_wall = isinstance(first, datetime.datetime) and first.tzinfo is None
            return wall_to_nanos(times, zone) if on_a_wall else array_to_nanos(times)
    return np.array([to_nanos(instant, zone) for instant in instants], np.int64)


def duration_to_nanos(duration: Duration) -> int:
    if isinstance(duration, datetime.timedelta):  # A pandas.Timedelta also has nanoseconds.
        micros = (duration.days * 86_400 + duration.seconds) * 10**6 + duration.microseconds
        duration = f"{micros * 1000 + getattr(duration, 'nanoseconds', 0)}ns"
    elif isinstance(duration, np.timedelta64):
        duration = f"{duration.astype('m8[ns]').astype(np.int64)}ns"
    elif not isinstance(duration, str) and duration != 0:
        raise TypeError(f'a duration needs a unit: give "{duration}s" or a timedelta')
    return _native.parse_duration(duration or "0")
