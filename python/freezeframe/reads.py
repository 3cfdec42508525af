"""What a read gives: a picture, a range, a summary, events or the late log."""

from __future__ import annotations

import contextlib
import functools
import json
import threading
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _native
from .catalog import Catalog, as_array
from .columns import Buffers, RecordColumns
from .errors import Unavailable
from .forks import FoundOnce, OfThisProcess
from .notices import warn_of
from .table import Array, Column, Labels, Path, Sparse, Table, replacing

if TYPE_CHECKING:
    import pandas
    import pyarrow

_PARQUET_GROUP_ROWS = 1 << 20
# A small chunk is converted while the nodes read the next page. But each converts every name.
_ARROW_CHUNK_ROWS_MIN = 1 << 18
_ARROW_CHUNK_ROWS_PER_SENSOR = 32
_ARROW_CHUNK_ROWS_MAX = 1 << 20  # The sensors' names of twice as many must fit in 2 GiB.
_CHUNK_CELLS_MAX = 1 << 25
_COLUMNS_PER_CHANNEL_MAX = 50

_GAP_ROW = np.dtype(
    [("sensor", "i8"), ("from", "M8[ns]"), ("to", "M8[ns]"), ("late_records", "i8")]
)

_SUMMARY_COLUMNS = {"sensor": "u4", "channel": "u4", "from": "M8[ns]", "to": "M8[ns]",
                    "count": "i8", "min": "f8", "mean": "f8", "max": "f8", "bad": "i8",
                    "integers": "i8"}
_EVENT_ROW = np.dtype(
    [("stamp", "M8[ns]"), ("time", "M8[ns]"), ("value", "f8"), ("kind", "i8"), ("flags", "u4"),
     ("begins", "u2"), ("is_integer", "u2"), ("integer", "i8")]
)


class Source:
    """One dataset's reader, and its catalogue as last seen."""

    def __init__(self, cluster: str, dataset: str, warns: bool = True) -> None:
        self.warns = warns
        connect = functools.partial(_native.Reader, cluster, dataset)
        self._reader = OfThisProcess(connect(), connect)
        self._catalog: Catalog | None = None

    @property
    def reader(self) -> _native.Reader:
        return self._reader.get()

    def catalog_at(self, at: int, options: _native.ReadOptions) -> tuple[Catalog, Array]:
        """As it was then; and the sensors that the options select."""
        dataset, sensors = self.reader.catalog_at(at, options)
        return self.adopt(dataset), as_array(sensors, np.uint32)

    def with_read_classes(self, options: _native.ReadOptions) -> _native.ReadOptions:
        options, notice = self.reader.with_read_classes(options)
        if self.warns:
            warn_of([notice])
        return options

    def warn_of_span(
        self, span: tuple[int, int], options: _native.ReadOptions, conditions: Sequence[str] = ()
    ) -> None:
        if self.warns:
            warn_of(_native.notices_of_span(self.reader, *span, options, conditions))

    def warn_of_series(
        self, span: tuple[int, int], step: int, options: _native.ReadOptions
    ) -> None:
        """Of the pictures at each step, or of a matrix, which has none."""
        if self.warns:
            warn_of(_native.notices_of_series(self.reader, *span, step, options))

    def fresh_catalog(self) -> Catalog:
        return self.adopt(self.reader.fetch_dataset())

    def adopt(self, dataset: _native.Dataset) -> Catalog:
        catalog = self._catalog
        if catalog is None or dataset is not catalog.dataset:
            catalog = self._catalog = Catalog(dataset)
        return catalog


def _unrounded(is_integer: Array, **columns: Array) -> dict[str, Column]:
    """Further columns for the rows of int64 channels, if float64 may have rounded any of those."""
    large = any(((values >= 2**53) | (values <= -2**53))[is_integer].any()
                for values in columns.values())
    return {f"{name}:int64": Sparse(np.ascontiguousarray(values), ~is_integer)
            for name, values in columns.items() if large}


class Answer:
    """What a read knows of late records, and of values that may be wrong."""

    def _answers(
        self, source: Source, instants: Sequence[int], options: _native.ReadOptions
    ) -> None:
        self._read = (source, list(instants), options)

    @property
    def revision(self) -> np.datetime64 | None:
        """If it was read with late records. Give it to a later read, for the same answer."""
        revision = self._read[2].revision
        return None if revision is None else np.datetime64(revision, "ns")

    @FoundOnce
    def sensors_with_late_records(self) -> list[str] | None:
        """Those for which `with_late` would show more. None if that could not be found out."""
        source, instants, options = self._read
        return source.reader.sensors_with_late_records(instants, options)

    @FoundOnce
    def sensors_in_doubt(self) -> list[str] | None:
        """Those that a gateway may have read by the wrong scale. None if that is not known."""
        source, instants, options = self._read
        return source.reader.sensors_in_doubt(instants, options)


class SpanAnswer(Answer):
    """What a read of a span knows besides."""

    @FoundOnce
    def sensors_cut_at_start(self) -> list[str]:
        """Those whose first record may be exactly at the span's start, and so is left out."""
        source, (start, end), options = self._read
        return source.reader.sensors_cut_at_start(start, end, options)


class Picture(Table, Answer):
    """The latest record of each sensor that has one stamped at or before `at`.

    Its columns are sensor, stamp, time, state and flags, and then the channels.
    """

    def __init__(
        self, source: Source, options: _native.ReadOptions, at: int,
        records: _native.Records, long: bool = False
    ) -> None:
        views = records.views()
        sensors = as_array(views["sensor"], np.uint32)
        catalog = source.adopt(source.reader.dataset_of(at, sensors, options))
        if len(sensors) > 0 and catalog.places_of(sensors[-1:])[0] >= len(catalog.names):
            raise Unavailable(f"the directory could not give the name of sensor {sensors[-1]}")
        if not long and len(schemas := catalog.schemas_among(sensors)) == 1:
            super().__init__(*catalog.views_of_alike(views, schemas[0], at))
        else:
            table = _native.RecordTable(catalog.dataset, sensors, _native.RecordKind.picture, long)
            columns = RecordColumns(table, long)
            super().__init__(columns.of(table.of_picture(records, at)), columns.units)
        self._at = at
        self._answers(source, [at], options)

    @property
    def at(self) -> np.datetime64:
        return np.datetime64(self._at, "ns")

    @property
    def token(self) -> str:
        """Names this read as the cause of a record."""
        return _native.read_token(self._at)


class Report(Picture):
    """One picture of a subscription."""

    def __init__(
        self, source: Source, options: _native.ReadOptions, time: int, at: int,
        records: _native.Records
    ) -> None:
        super().__init__(source, options, at, records)
        self.time = np.datetime64(time, "ns")  # When the devices nominally reported.


class Subscription:
    """Gives each report in turn. After an exception it goes on with the same one."""

    def __init__(
        self, source: Source, options: _native.ReadOptions, stream: _native.ReportStream
    ) -> None:
        self._source = source
        self._options = options
        self._stream = OfThisProcess(stream)
        self._taken: list[tuple[int, int, _native.Records]] = []
        self._doubts = _native.DoubtsInSeries()
        self._silences = OfThisProcess(_native.SilencesInSeries(source.reader, options))
        self._lock = threading.Lock()

    def __iter__(self) -> Subscription:
        return self

    def __next__(self) -> Report:
        stream = self._stream.get()
        with self._lock:
            if not self._taken:
                stream.next(self._taken)
            if not self._taken:
                raise StopIteration
            # It may have to fetch a name, and fail.
            report = Report(self._source, self._options, *self._taken[0])
            if self._source.warns:
                _, at, records = self._taken[0]
                warn_of([self._doubts.news_in(at, records, self._source.reader),
                         self._silences.get().news_through(at)])
            self._taken = []
            return report


class Range(SpanAnswer):
    """Every record in a span that is stable. It is read each time it is converted.

    Its columns are sensor, stamp, time and flags, and then the channels. With a step, it has the
    rows of a picture for each, after a column `at`.
    """

    def __init__(
        self, source: Source, span: tuple[int, int], options: _native.ReadOptions,
        present: tuple[list[str], dict[str, str]] | None, step: int | None, long: bool,
        as_stored: bool
    ) -> None:
        """`present` has the globs and tags, if they go by names that may change."""
        self._source = source
        self._span = span
        self._answers(source, span, options)
        ahead = options if present else _native.ahead_of_range(
            source.reader, *span, options, source.warns, step is None)
        self._catalog, selected = source.catalog_at(span[1], ahead)
        self._step = step
        self._as_stored = as_stored
        self._sensor_count = len(selected)
        kind = _native.RecordKind.range if step is None else _native.RecordKind.pictures
        table = _native.RecordTable(self._catalog.dataset, selected, kind, long)
        self._table = RecordColumns(table, long or as_stored)
        widths = [len(self._catalog.units[each]) for each in self._catalog.schemas_among(selected)]
        self._is_mostly_empty = (
            len(self._table.units) > _COLUMNS_PER_CHANNEL_MAX * max([1, *widths]))
        self._options = options.with_sensors(self._catalog.select(*present)) if present else options
        self._first_options = self._options if present else ahead  # For the first conversion.
        _native.check_start(source.reader, span[0], selected, ahead)
        if step is None:
            source.warn_of_span(span, self._first_options)
        else:
            source.warn_of_series(span, step, self._first_options)

    @FoundOnce
    def sensors_with_gaps(self) -> list[str] | None:
        """Those that `gaps` would list. None if that could not be found out within a second."""
        return self._source.reader.sensors_with_gaps(*self._span, self._options)

    def _read_chunks(
        self, each: Callable[[Table], object], rows: int | None, writable: bool
    ) -> None:
        def convert(buffers: Buffers) -> None:
            each(Table(self._table.of(buffers, writable), self._table.units, is_saved=True))

        options, self._first_options = self._first_options, self._options
        self._table.native.read_range(self._source.reader, *self._span, self._step, options,
                                      self._as_stored, writable, rows, convert)

    def _load(self, writable: bool) -> Table:
        if self._is_mostly_empty:
            warnings.warn(f"these sensors have {len(self._table.units)} columns between them, so "
                          "the table is nearly empty: give long=True or aliases", stacklevel=3)
        chunks: list[Table] = []
        self._read_chunks(chunks.append, None, writable)
        return chunks[0]

    def for_each_chunk(self, each: Callable[[Table], object], rows: int = 1 << 18) -> None:
        """Streams it in bounded memory, about `rows` at a time, or fewer if they are very wide.

        The last chunk may be empty.
        """
        self._read_chunks(each, min(rows, _CHUNK_CELLS_MAX // len(self._table.units)), False)

    def load(self) -> Table:
        """Reads all of it into memory."""
        return self._load(writable=False)

    def to_numpy(self) -> dict[str, Array]:
        return self._load(writable=False).to_numpy()

    def to_pandas(self) -> pandas.DataFrame:
        return self._load(writable=True)._frame(copy=False)

    def to_arrow(self) -> pyarrow.Table:
        import pyarrow

        chunks: list[pyarrow.Table] = []
        rows = max(_ARROW_CHUNK_ROWS_MIN, _ARROW_CHUNK_ROWS_PER_SENSOR * self._sensor_count)
        self.for_each_chunk(lambda chunk: chunks.append(chunk.to_arrow()),
                            min(rows, _ARROW_CHUNK_ROWS_MAX))
        return pyarrow.concat_tables(chunks)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """DuckDB opens several streams just to learn the columns, so one reads only when used."""
        import pyarrow

        def batches() -> Iterator[pyarrow.RecordBatch]:
            yield from self.to_arrow().to_batches()

        empty = self._table.native.of_picture(_native.Records(), 0)
        schema = Table(self._table.of(empty), self._table.units).to_arrow().schema
        stream = pyarrow.RecordBatchReader.from_batches(schema, batches())
        return stream.__arrow_c_stream__(requested_schema)

    def to_parquet(self, path: Path, **options: Any) -> None:
        """Streams it to a file. `options` are those of pyarrow.parquet.ParquetWriter."""
        from pyarrow.parquet import ParquetWriter

        with replacing(path) as partial, contextlib.ExitStack() as stack:
            writers: list[ParquetWriter] = []

            def write(chunk: Table) -> None:
                table = chunk.to_arrow()
                if not writers:
                    writer = ParquetWriter(partial, table.schema, **{"version": "2.6", **options})
                    writers.append(stack.enter_context(writer))
                writers[0].write_table(table)

            self.for_each_chunk(write, _PARQUET_GROUP_ROWS)


class SpanTable(Table, SpanAnswer):
    """Rows that were worked out from the records of a span."""

    def __init__(
        self, columns: Mapping[str, Column], source: Source, span: tuple[int, int],
        options: _native.ReadOptions
    ) -> None:
        super().__init__(columns)
        self._answers(source, span, options)

    @FoundOnce
    def sensors_with_gaps(self) -> list[str] | None:
        """As for a Range."""
        source, (start, end), options = self._read
        return source.reader.sensors_with_gaps(start, end, options)


class Summary(SpanTable):
    """A row for each sensor, window and channel."""


class Events(SpanTable):
    """A row for each event, in order."""


def read_picture(source: Source, at: int, options: _native.ReadOptions, long: bool) -> Picture:
    records = source.reader.at(at, options)
    picture = Picture(source, options, at, records, long)
    if source.warns:
        warn_of(_native.notices_of_picture(source.reader, at, records, options))
    return picture


def read_summary(
    source: Source, span: tuple[int, int], points: int, step: int | None,
    options: _native.ReadOptions
) -> Summary:
    ahead = options if not source.warns else _native.ahead_of_summary(
        source.reader, *span, points if step is None else None, options)
    packed, dataset = source.reader.summary(*span, points, step, ahead)
    source.warn_of_span(span, ahead)
    rows = {name: as_array(buffer, kind)
            for (name, kind), buffer in zip(_SUMMARY_COLUMNS.items(), packed)}
    least, greatest = rows["integers"].reshape(-1, 2).T
    catalog = source.adopt(dataset)
    names = [dtype.names or () for dtype in catalog.schemas]
    first_of_schema = np.cumsum([0] + [len(channels) for channels in names])
    codes = rows["channel"]
    if len(names) > 1:
        places = catalog.places_of(rows["sensor"])
        codes = codes + first_of_schema.astype("u4")[catalog.schema_of].take(places)
    channels = Labels(codes, np.array([name for channels in names for name in channels], object))
    units = np.array([unit for each in catalog.units for unit in each.values()], object)
    return Summary({
        "sensor": catalog.names_of(rows["sensor"]),
        **{name: rows[name] for name in ("from", "to")},
        "channel": channels,
        **{name: rows[name] for name in ("count", "min", "mean", "max")},
        "unit": Labels(codes, units),
        "bad": rows["bad"],
        **_unrounded(least <= greatest, min=least, max=greatest),
    }, source, span, options)


def read_gaps(
    source: Source, span: tuple[int, int], options: _native.ReadOptions, with_late: bool
) -> Table:
    columns = ("from", "to", "late_records") if with_late else ("from", "to")
    packed, dataset = source.reader.gaps(*span, options)
    if source.warns:
        warn_of(_native.notices_beside_gaps(source.reader, *span, options))
    rows = as_array(packed, _GAP_ROW)
    return Table({
        "sensor": source.adopt(dataset).names_of(rows["sensor"]),
        **{name: rows[name] for name in columns},
    })


def read_events(
    source: Source, span: tuple[int, int], conditions: list[str], options: _native.ReadOptions
) -> Events:
    ahead = options if not source.warns else _native.ahead_of_events(
        source.reader, *span, conditions, options)
    found = source.reader.events(*span, conditions, ahead)
    source.warn_of_span(span, ahead, conditions)
    sources = source.reader.with_sources(span[1], options, conditions)
    return _events_of(source, span, sources, *found)


def follow_events(
    source: Source, after: int, conditions: list[str], options: _native.ReadOptions
) -> Iterator[Events]:
    reader = source.reader
    stream = _native.EventStream(reader, after, conditions, options)
    notices = OfThisProcess(_native.EventNotices(reader, after, conditions, options))
    while True:
        start = stream.position()
        packed, kinds = reader.follow_events(stream)
        if source.warns:
            warn_of(notices.get().news_through(stream.position()))
        if kinds:
            sources = reader.with_sources(stream.position(), options, conditions)
            yield _events_of(source, (start, stream.position()), sources, packed, kinds)


def _events_of(
    source: Source, span: tuple[int, int], options: _native.ReadOptions, packed: _native.Buffer,
    kinds: list[list[str]]
) -> Events:
    rows = as_array(packed, _EVENT_ROW)
    sensor, channel, unit, condition = (
        Labels(rows["kind"], texts) for texts in np.array(kinds, object).reshape(-1, 4).T)
    return Events({
        "sensor": sensor,
        "channel": channel,
        **{name: rows[name] for name in ("stamp", "time", "value")},
        "begins": rows["begins"].astype(bool),
        "unit": unit,
        "condition": condition,
        "flags": rows["flags"],
        **_unrounded(rows["is_integer"].astype(bool), value=rows["integer"]),
    }, source, span, options)


def read_ranking(
    source: Source, span: tuple[int, int], condition: str, options: _native.ReadOptions
) -> Table:
    packed, texts = source.reader.rank(*span, condition, options)
    source.warn_of_span(span, options, [condition])
    value, deviation = as_array(packed, np.float64).reshape(-1, 2).T.copy()
    sensor, channel, unit = (
        Labels(np.arange(len(texts)), each) for each in np.array(texts, object).reshape(-1, 3).T)
    return Table({"sensor": sensor, "channel": channel, "value": value, "deviation": deviation,
                  "unit": unit})


def read_audit(cluster: str, dataset: str | None) -> Table:
    changes = json.loads(_native.audit(cluster, dataset))["changes"]

    def instants(key: str) -> Array:
        return np.array([(each[key] or "NaT").rstrip("Z") for each in changes], "M8[ns]")

    texts = ("who", "certificate", "dataset", "what", "subject", "before", "after")
    rows = np.arange(len(changes))
    return Table({
        "when": instants("when"),
        **{key: Labels(rows, np.array([each[key] for each in changes], object)) for key in texts},
        "in_force_after": instants("in_force_after"),
    })


def read_firings(source: Source) -> Table:
    firings = [json.loads(line) for line in source.fresh_catalog().dataset.firings().splitlines()]

    def column(key: str, kind: str) -> Column:
        cells = [each[key].rstrip("Z") if kind == "M8[ns]" else each[key] for each in firings]
        values = np.array(cells, object).astype(kind)
        return Labels(np.arange(len(cells)), values) if kind == "O" else values

    kinds = {"trigger": "O", "stamp": "M8[ns]", "sensor": "O", "channel": "O", "value": "f8",
             "from": "M8[ns]", "to": "M8[ns]", "held": "?"}
    return Table({key: column(key, kind) for key, kind in kinds.items()})


def read_rejected(
    source: Source, span: tuple[int, int], options: _native.ReadOptions, long: bool
) -> Table:
    table, buffers = _native.read_rejected(source.reader, *span, options, long)
    columns = RecordColumns(table, long)
    return Table(columns.of(buffers), columns.units)
