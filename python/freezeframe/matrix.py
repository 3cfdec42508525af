"""One channel of many sensors, on an exact grid of time."""

from __future__ import annotations

from typing import TYPE_CHECKING

import numpy as np
import numpy.typing as npt

from . import _native
from .catalog import as_array
from .reads import Source, SpanAnswer
from .table import Array

if TYPE_CHECKING:
    import pandas


class Matrix(SpanAnswer):
    """`values` has a row for each of the `times`, and a column for each of the `sensors`.

    A value is NaN where its sensor has no fresh, good one. NumPy takes this as its `values`.
    """

    def __init__(
        self, source: Source, span: tuple[int, int], rate: float, options: _native.ReadOptions
    ) -> None:
        times, self.sensors, units, values, size = _native.read_matrix(
            source.reader, *span, rate, options)
        self.times = as_array(times, "M8[ns]")
        self.values = as_array(values, f"f{size}").reshape(len(self.sensors), len(self.times)).T
        self.units = {name: unit for name, unit in zip(self.sensors, units) if unit}
        self._answers(source, span, options)
        source.warn_of_series(span, 0, options)

    @property
    def shape(self) -> tuple[int, ...]:
        return self.values.shape

    def __array__(self, dtype: npt.DTypeLike = None, copy: bool | None = None) -> Array:
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)

    def __repr__(self) -> str:
        return f"<Matrix of {len(self.times)} times by {len(self.sensors)} sensors>"

    def to_numpy(self) -> Array:
        return self.values

    def to_pandas(self) -> pandas.DataFrame:
        """Indexed by time. It shares the `values`, and its `attrs` have the units."""
        import pandas

        index = pandas.DatetimeIndex(self.times, name="time").tz_localize("UTC")
        frame = pandas.DataFrame(self.values, index, self.sensors, copy=False)
        frame.attrs["units"] = dict(self.units)
        return frame
