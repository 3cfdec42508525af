"""Columns, and their ways out: NumPy, pandas, Arrow and Parquet."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Union

import numpy as np
import numpy.typing as npt

from . import _native, stored_nan

if TYPE_CHECKING:
    import pandas
    import pyarrow

Array = npt.NDArray[Any]
Path = Union[str, "os.PathLike[str]"]

_SPELT_ROWS_MIN = 1000  # With fewer, Arrow's own `take` is as quick.


@dataclass(frozen=True)
class Labels:
    """A column of text that repeats: row i is names[codes[i]]."""

    codes: Array
    names: Array
    categorical: bool = False  # The names are distinct, and pandas and Arrow keep the codes.
    _in_arrow: list[pyarrow.Array] = field(default_factory=list)  # The chunks of a range share it.

    def __len__(self) -> int:
        return len(self.codes)

    def with_codes(self, codes: Array) -> Labels:
        return Labels(codes, self.names, self.categorical, self._in_arrow)

    def arrow_names(self) -> pyarrow.Array:
        import pyarrow

        if not self._in_arrow:
            self._in_arrow.append(pyarrow.array(self.names, pyarrow.string()))
        return self._in_arrow[0]


@dataclass(frozen=True)
class Sparse:
    """A column of a channel that some rows' sensors do not have."""

    values: Array
    missing: Array

    def __len__(self) -> int:
        return len(self.values)


Column = Union[Array, Labels, Sparse]


def _decoded(values: Array) -> Array:
    """Text is stored as UTF-8, and mostly repeats a few words."""
    if values.dtype.kind != "S":
        return values
    words, codes = np.unique(values, return_inverse=True)
    return np.array([word.decode(errors="replace") for word in words], object).take(codes)


def _for_numpy(column: Column) -> Array:
    if isinstance(column, Labels):
        return column.names.take(column.codes)
    if isinstance(column, Sparse):
        values = _decoded(column.values)
        return np.ma.MaskedArray(values, column.missing)  # type: ignore[no-untyped-call]
    return _decoded(column)


def _arrow_texts(column: Labels, large: bool) -> pyarrow.Array:
    import pyarrow

    kind = pyarrow.large_string() if large else pyarrow.string()
    names = column.arrow_names()
    if len(column) < _SPELT_ROWS_MIN or names.null_count > 0:
        return names.cast(kind).take(column.codes)
    _, starts, texts = names.buffers()
    spell_out = _native.spell_out_large if large else _native.spell_out
    parts = spell_out(np.ascontiguousarray(column.codes, "i4"),
                      np.frombuffer(starts, "i4", len(names) + 1), bytes(texts))
    return pyarrow.Array.from_buffers(kind, len(column), [None, *map(pyarrow.py_buffer, parts)])


def _for_pandas(column: Column, copy: bool) -> Any:
    import pandas

    if isinstance(column, Labels):
        if column.categorical:
            return pandas.Categorical.from_codes(column.codes, column.names)
        if len(column.names) > len(column):
            return _for_numpy(column)
        names = pandas.Index(column.names)
        if getattr(names.dtype, "storage", None) == "pyarrow":
            return pandas.array(_arrow_texts(column, large=True), names.dtype)
        return _for_numpy(column) if names.dtype == object else names.array.take(column.codes)
    values, mask = (column.values, column.missing) if isinstance(column, Sparse) else (column, None)
    if values.dtype.kind in "SVO":
        objects = _decoded(values).astype(object)
        return objects if mask is None else np.where(mask, np.array(None), objects)
    values = values.copy() if copy else values
    if values.dtype.kind == "M":
        return pandas.DatetimeIndex(values.view("i8"), dtype="M8[ns, UTC]", copy=False).array
    if values.dtype.kind == "f":
        stored_nan.mark(values)
        if mask is not None:
            np.putmask(values, mask, np.nan)
    elif mask is not None:
        masked = pandas.arrays.BooleanArray if values.dtype == bool else pandas.arrays.IntegerArray
        return masked(values, mask.copy())
    return values


def _for_arrow(column: Column, may_have_nat: bool) -> pyarrow.Array:
    import pyarrow

    if isinstance(column, Labels):
        if column.categorical:
            return pyarrow.DictionaryArray.from_arrays(column.codes, column.arrow_names(),
                                                       safe=False)
        if len(column.names) > len(column):
            return pyarrow.array(_for_numpy(column), pyarrow.string())
        return _arrow_texts(column, large=False)
    values, mask = (column.values, column.missing) if isinstance(column, Sparse) else (column, None)
    if values.dtype.kind in "SO":
        return pyarrow.array(_decoded(values), pyarrow.string(), mask=mask)
    if values.dtype.kind == "V":
        return pyarrow.array(values.astype(object), pyarrow.binary(values.itemsize), mask=mask)
    values = np.ascontiguousarray(values)
    if values.dtype.kind != "M":
        return pyarrow.array(values, mask=mask)
    # Arrow's own search for NaT takes longer than the read did.
    nanos, kind = values.view("i8"), pyarrow.timestamp("ns", "UTC")
    has_nat = may_have_nat and len(nanos) > 0 and nanos.min() == np.iinfo("i8").min
    return pyarrow.array(values if has_nat else nanos, kind, mask=mask)


@contextlib.contextmanager
def replacing(path: Path) -> Iterator[str]:
    """Gives a name to write to, which becomes `path` only if all goes well."""
    partial = f"{os.fspath(path)}.{os.getpid()}.partial"
    try:
        yield partial
        os.replace(partial, path)
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.remove(partial)


class Table:
    """Named columns of equal length. Times are in UTC, to the nanosecond."""

    def __init__(
        self, columns: Mapping[str, Column], units: Mapping[str, str] | None = None,
        is_saved: bool = False
    ) -> None:
        """`is_saved` says that the rows are saved records, whose stamps are never NaT."""
        self._columns = columns
        self._stamps = columns["stamp"] if is_saved else None
        self.units = {name: unit for name, unit in (units or {}).items() if unit}

    @property
    def columns(self) -> list[str]:
        return list(self._columns)

    def __len__(self) -> int:
        return len(next(iter(self._columns.values())))

    def __getitem__(self, name: str) -> Array:
        return _for_numpy(self._columns[name])

    def __repr__(self) -> str:
        return f"<{type(self).__name__} of {len(self)} rows: {', '.join(self._columns)}>"

    def to_numpy(self) -> dict[str, Array]:
        """An array for each column: a read-only view of the answer, where that is possible.

        A channel that only some of the sensors have is a masked array.
        """
        return {name: _for_numpy(column) for name, column in self._columns.items()}

    def to_pandas(self) -> pandas.DataFrame:
        """A channel that a row's sensor does not have is NaN or NA. `attrs` has the units."""
        return self._frame(copy=True)  # Since pandas users expect to change their frames.

    def _frame(self, copy: bool) -> pandas.DataFrame:
        import pandas

        columns = {name: _for_pandas(column, copy) for name, column in self._columns.items()}
        frame = pandas.DataFrame(columns, copy=False)
        frame.attrs["units"] = dict(self.units)
        return frame

    def to_arrow(self) -> pyarrow.Table:
        """A channel that a row's sensor does not have is null. A field's metadata has its unit."""
        import pyarrow

        arrays = [_for_arrow(column, may_have_nat=column is not self._stamps)
                  for column in self._columns.values()]
        notes = {name: {"unit": unit} for name, unit in self.units.items()}
        fields = [pyarrow.field(name, array.type, metadata=notes.get(name))
                  for name, array in zip(self._columns, arrays)]
        return pyarrow.table(arrays, schema=pyarrow.schema(fields))

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets Polars, DuckDB and others take it as it is."""
        return self.to_arrow().__arrow_c_stream__(requested_schema)

    def to_parquet(self, path: Path, **options: Any) -> None:
        """`options` are those of pyarrow.parquet.ParquetWriter."""
        import pyarrow.parquet

        with replacing(path) as partial:
            pyarrow.parquet.write_table(self.to_arrow(), partial, **{"version": "2.6", **options})
