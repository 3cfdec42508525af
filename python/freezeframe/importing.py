"""Turns a pandas or Arrow table into each sensor's records, for the C++ importer."""

from __future__ import annotations

import os
import re
import warnings
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from . import stored_nan
from .channels import Channel, channel_of, dtype_of, pack
from .errors import Invalid
from .instants import array_to_nanos, each_to_nanos, to_nanos, wall_to_nanos
from .table import Array

# A table that has these columns is one of our own answers, so they are not channels.
_OWN_COLUMNS = {"sensor", "stamp", "time", "flags"}

_STORED_FLOATS = (np.float32, np.float64)
_MOVED_STAMP = 0b1001011  # The flags corrected, lifted, leap_second and untimed.
_RECENT_SECONDS = (788_918_400, 4_102_444_800)  # From 1995 to 2100.
_HAS_DATE = re.compile(r"@|\d{4}-")  # A read also takes "now", or a time of day for today's.

# For each of the cluster's sensors of that name, the likeliest first: its channels' units, by name.
Namesakes = Callable[[str], list[dict[str, str]]]


class SensorRecords(NamedTuple):
    name: str
    channels: list[Channel]
    units: list[str]
    times: Array
    values: Array
    stamps: Array  # These two are empty unless the table is one of our own answers.
    flags: Array
    time_texts: list[str]  # The times as they were spelled, if they were all text.


@dataclass(frozen=True)
class _Column:
    values: Array  # Anything at all where `null` is set.
    null: Array
    zoned: bool = False  # Of times: they are in UTC, rather than on a wall clock somewhere.
    unit: str = ""


def _from_arrow(column: Any) -> _Column:
    import pyarrow

    null = column.is_null().to_numpy()
    if pyarrow.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pyarrow.types.is_integer(column.type) or pyarrow.types.is_boolean(column.type):
        column = column.fill_null(pyarrow.scalar(0).cast(column.type))  # Or they become floats.
    return _Column(column.to_numpy(), null, getattr(column.type, "tz", None) is not None)


def _from_pandas(series: Any) -> _Column:
    if getattr(series.dtype, "tz", None) is not None:
        return _Column(series.dt.tz_convert(None).to_numpy(), series.isna().to_numpy(), True)
    categories: Any = getattr(series.dtype, "categories", ())
    if len(categories) > 0 and categories.dtype.kind in "iu":  # A gap would make them floats.
        codes = series.cat.codes.to_numpy()
        return _Column(_from_pandas(categories.to_series()).values[codes], codes < 0)
    dtype = getattr(series.dtype, "numpy_dtype", None)  # Only nullable types have it.
    if dtype is not None and dtype.kind in "biuf":
        return _Column(series.to_numpy(dtype, na_value=dtype.type(0)), series.isna().to_numpy())
    values = series.to_numpy()
    null = np.zeros(len(values), bool) if values.dtype.kind == "f" else series.isna().to_numpy()
    # A column that Arrow backs keeps its zone elsewhere.
    return _Column(values, null, any(getattr(first, "tzinfo", None) for first in series.iloc[:1]))


def _columns_of(table: Any, time: str) -> dict[str, _Column]:
    if isinstance(table, (str, os.PathLike)):
        import pyarrow.parquet

        table = pyarrow.parquet.read_table(table)
    elif not hasattr(table, "iloc") and hasattr(table, "to_arrow"):  # Our own, or Polars'.
        table = table.to_arrow()
    if hasattr(table, "column_names"):
        pairs = [(name, _from_arrow(c)) for name, c in zip(table.column_names, table.columns)]
        units = {f.name: (f.metadata or {}).get(b"unit", b"").decode() for f in table.schema}
    elif hasattr(table, "iloc"):
        units = table.attrs.get("units", {})
        # The index may hold the time or the sensor.
        if levels := [name for name in table.index.names if name and name not in table.columns]:
            table = table.reset_index(levels)
        pairs = [(str(name), _from_pandas(series)) for name, series in table.items()]
    else:
        raise TypeError(f"expected a pandas or Arrow table, or a Parquet file, not {type(table)}")
    names = [name for name, _ in pairs]
    if len(set(names)) < len(names):
        raise Invalid(f"two columns are named {max(names, key=names.count)!r}")
    if time not in names:
        raise Invalid(f"there is no column {time!r} for the time, only {names}")
    return {name: replace(column, unit=units.get(name, "")) for name, column in pairs}


def _whole(name: str, column: _Column) -> Array:
    if column.null.any():
        raise Invalid(f"row {column.null.argmax()}: column {name!r} is empty")
    return column.values


def _check_nanoseconds(name: str, numbers: Array) -> None:
    """As nanoseconds, a recent time in a coarser unit would fall in January 1970."""
    for unit, per_second in (("s", 1), ("ms", 10**3), ("us", 10**6)):
        first, last = (int(number) / per_second for number in (numbers.min(), numbers.max()))
        if _RECENT_SECONDS[0] < first <= last < min(_RECENT_SECONDS[1], first + 10**8):
            raise Invalid(f"column {name!r} seems to count {unit} since 1970, but whole numbers "
                          f"are nanoseconds: convert it, with pandas.to_datetime(unit={unit!r})")


def _times_of(name: str, column: _Column, zone: str) -> Array:
    values = _whole(name, column)
    if values.dtype.kind == "O":
        for row, value in enumerate(values):
            if isinstance(value, str) and not _HAS_DATE.match(value):
                raise Invalid(f"row {row}: column {name!r} has {value!r}, which is not a date and "
                              "time such as 2027-01-04T14:02:07.000350Z")
        return each_to_nanos(values, zone)
    if values.dtype.kind == "M" and not column.zoned:
        return wall_to_nanos(values, zone)
    nanos = array_to_nanos(values)
    if values.dtype.kind in "iu" and len(values) > 0:
        _check_nanoseconds(name, values)
    return nanos


def _names_no_zone(column: _Column) -> bool:
    if column.values.dtype.kind != "O":
        return column.values.dtype.kind == "M" and not column.zoned
    return any(to_nanos(each, "UTC") != to_nanos(each, "+01:00") for each in column.values)


def _rows_by_sensor(names: Array) -> Iterator[tuple[str, Array]]:
    codes: dict[Any, int] = {}
    code_of_row = np.array([codes.setdefault(name, len(codes)) for name in names.tolist()], int)
    ends = np.cumsum(np.bincount(code_of_row))
    return zip(map(str, codes), np.split(np.argsort(code_of_row, kind="stable"), ends[:-1]))


def _channel_values(name: str, column: _Column, rows: Array | slice) -> Array:
    """A record cannot hold null, so a gap becomes NaN, and its channel a float."""
    values, null = column.values[rows], column.null[rows]
    if values.dtype.kind == "O":
        distinct = set(values[~null])
        if all(isinstance(value, str) for value in distinct):
            size = max(1, *(len(word.encode()) for word in distinct))
            return np.where(null, "", values).astype(f"U{size}")
        if all(isinstance(value, bytes) for value in distinct) and not null.any():
            if len(set(map(len, distinct))) == 1:
                return values.astype(bytes)
    if values.dtype.kind not in "biuf":
        raise Invalid(f"column {name!r} is not all numbers, booleans or text; drop or convert it")
    if values.dtype in _STORED_FLOATS:
        values = stored_nan.unmarked(values)
    if not null.any():
        return values
    if values.dtype.kind != "f":
        exact = np.dtype([(name, np.float64)])
        values = pack({name: values}, exact, len(values)).view(np.float64)
    return np.where(null, values.dtype.type("nan"), values)


def _is_absent(column: _Column, rows: Array | slice, own: bool) -> bool:
    """In a frame of several sensors, pandas fills the floats that one of them lacks with NaN."""
    if own and column.values.dtype in _STORED_FLOATS and not column.null.any():
        return bool(stored_nan.is_filler(column.values[rows]).all())
    return bool(column.null[rows].all())


def _known_headings(
    namesakes: list[dict[str, str]], others: set[str], blank: Mapping[str, _Column],
    names: Mapping[str, str]
) -> list[str]:
    """The columns in which a sensor's NaN are its own, though a file has dropped their mark."""
    units = next((each for each in namesakes if others <= each.keys()), None)
    if units is None:  # A column with nothing else must have been some sensor's.
        return [h for h, column in blank.items() if stored_nan.is_filler(column.values).all()]
    wanted = units.keys() - others
    return list({names[heading]: heading for heading, column in blank.items()
                 if names[heading] in wanted and column.unit in ("", units[names[heading]])
                 }.values())


def _channel_names(channels: Mapping[str, _Column]) -> dict[str, str]:
    """An answer adds the unit or the type to a name that its sensors use in several ways."""
    plain = {heading: re.sub(r":(bool|(float|u?int|bytes|void)\d+)$", "", heading)
             for heading in channels}
    stems = {heading: plain[heading].removesuffix(f" [{column.unit}]")
             for heading, column in channels.items()}
    uses = Counter(stems.values())
    return {heading: (stem if uses[stem] > 1 else heading).removeprefix("values.")
            for heading, stem in stems.items()}


def _is_long(columns: Mapping[str, _Column], namesakes: Namesakes) -> bool:
    """Whether one of our own answers has a row for each channel."""
    return ("channel" in columns and any(name.split(":")[0] == "value" for name in columns)
            and all("channel" not in each for each in namesakes(str(columns["sensor"].values[0]))))


def _unit_in(column: _Column | None, rows: Array | slice, sensor: str) -> str:
    units = set(column.values[rows][~column.null[rows]]) - {""} if column else set()
    if len(units) > 1:
        raise Invalid(f"sensor {sensor!r} has values in several units: {sorted(units)}")
    return str(units.pop()) if units else ""


def split_by_sensor(
    table: Any, time: str, sensor: str | None, fallback: str, tz: str | None,
    stores_zone: str | None, namesakes: Namesakes
) -> list[SensorRecords]:
    columns = _columns_of(table, time)
    zone = tz or "UTC"
    times = _times_of(time, columns[time], zone)
    if len(times) == 0:
        raise Invalid("the table has no rows")
    if not tz and _names_no_zone(columns[time]):
        # Files and SQL give times in UTC, and people give them in their own zone.
        if stores_zone and (times != _times_of(time, columns[time], stores_zone)).any():
            raise Invalid(f"the times of column {time!r} name no zone: give tz='UTC' or "
                          f"tz={stores_zone!r}")
        warnings.warn(f"the times of column {time!r} name no zone, and are read as UTC (tz= gives "
                      "another)", stacklevel=3)
    sensor = sensor or ("sensor" if "sensor" in columns else fallback)
    channels = {name: column for name, column in columns.items() if name not in (time, sensor)}
    names = {name: name for name in channels}
    own = _OWN_COLUMNS <= columns.keys() and columns["flags"].values.dtype.kind in "iu"
    stamps, flags = np.empty(0, np.int64), np.empty(0, np.uint32)
    if own:
        channels = {name: column for name, column in channels.items()
                    if name not in _OWN_COLUMNS | {"state", "reason"}}
        names = _channel_names(channels)
        flags = _whole("flags", columns["flags"]).astype(np.uint32)
        # Where no flag parts the two, the column that was named counts, so that it may be edited.
        moved = (flags & _MOVED_STAMP != 0) & (time in ("time", "stamp"))
        stamps = np.where(moved, _times_of("stamp", columns["stamp"], zone), times)
        times = np.where(moved, _times_of("time", columns["time"], zone), times)
    points = channels.pop("channel") if own and _is_long(columns, namesakes) else None
    value_units = channels.pop("unit", None) if points else None
    spelled = columns[time].values
    is_text = spelled.dtype.kind == "O" and all(isinstance(each, str) for each in spelled)

    def records_of(name: str, rows: Array | slice) -> SensorRecords:
        absent = {h: column for h, column in channels.items() if _is_absent(column, rows, own)}
        if blank := {h: column for h, column in absent.items() if not column.null[rows].any()}:
            others = {names[h] for h in channels if h not in absent}
            known = namesakes(str(columns["sensor"].values[rows][0])) or namesakes(name)
            for heading in _known_headings(known, others, blank, names):
                del absent[heading]
        present = [h for h in channels if h not in absent]
        # One sensor has no two channels of a name, so those headings are their whole names.
        uses = Counter(names[h] for h in present)
        values = {names[h] if uses[names[h]] == 1 else h: _channel_values(h, channels[h], rows)
                  for h in present}
        if len(values) < len(present):
            raise Invalid(f"sensor {name!r} has two columns for one channel, among {present}")
        typed = [channel_of(channel, column.dtype) for channel, column in values.items()]
        packed = pack(values, dtype_of(typed), len(times[rows]))
        units = [channels[h].unit or (_unit_in(value_units, rows, name) if h == "value" else "")
                 for h in present]
        return SensorRecords(name, typed, units, times[rows], packed,
                             stamps[rows] if own else stamps, flags[rows] if own else flags,
                             spelled[rows].tolist() if is_text else [])

    if points:
        is_a_column = sensor in columns and sensor != time
        owners = _whole("sensor", columns[sensor if is_a_column else "sensor"])
        prefix = "" if is_a_column else f"{sensor}/"
        whole = [f"{prefix}{owner}/{point}"
                 for owner, point in zip(owners, _whole("channel", points))]
        return [records_of(*group) for group in _rows_by_sensor(np.array(whole, object))]
    if sensor in columns and sensor != time:
        return [records_of(*group) for group in _rows_by_sensor(_whole(sensor, columns[sensor]))]
    # An answer's column of sensors is no channel, so nothing else would keep them apart.
    groups = list(_rows_by_sensor(_whole("sensor", columns["sensor"]))) if own else []
    if len(groups) > 1:
        return [records_of(f"{sensor}/{name}", rows) for name, rows in groups]
    return [records_of(sensor, slice(None))]
