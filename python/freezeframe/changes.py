"""A feed of every record, once."""

from __future__ import annotations

import threading

import numpy as np

from . import _native
from .catalog import as_array
from .columns import RecordColumns
from .forks import OfThisProcess
from .notices import warn_of
from .reads import Source
from .table import Table


class Batch(Table):
    """Some records, with the columns of a range. Store `cursor` with what you make of them.

    Every final record that is stamped up to `through` is in this batch or an earlier one.
    """

    def __init__(
        self, records: _native.Records, dataset: _native.Dataset, sensors: _native.Buffer,
        cursor: str, through: int, long: bool
    ) -> None:
        ids = as_array(sensors, np.uint32)
        table = _native.RecordTable(dataset, ids, _native.RecordKind.range, long)
        columns = RecordColumns(table, long)
        super().__init__(columns.of(table.of_picture(records, through)), columns.units)
        self.cursor = cursor
        self.through = np.datetime64(through, "ns")


class Changes:
    """Gives each batch in turn. After an exception it goes on with the same one."""

    def __init__(self, source: Source, feed: _native.ChangeFeed, long: bool) -> None:
        self._source = source
        self._feed = OfThisProcess(feed)
        self._long = long
        self._taken: list[
            tuple[_native.Records, _native.Dataset, _native.Buffer, str, int, str]] = []
        self._lock = threading.Lock()

    def __iter__(self) -> Changes:
        return self

    def __next__(self) -> Batch:
        feed = self._feed.get()
        with self._lock:
            if not self._taken:
                feed.next(self._source.reader, self._taken)
            if not self._taken:
                raise StopIteration
            records, dataset, sensors, cursor, through, doubts = self._taken[0]
            batch = Batch(records, dataset, sensors, cursor, through, self._long)
            if self._source.warns:
                warn_of([doubts])
            self._taken = []
            return batch
