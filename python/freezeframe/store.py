"""A connection to a cluster."""

from __future__ import annotations

import functools
import os
import threading
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Optional, TypeVar, Union, cast

from . import _native
from .changes import Changes
from .errors import Invalid, Lost
from .forks import OfThisProcess
from .importing import split_by_sensor
from .instants import ALL_TIME, Duration, Instant, duration_to_nanos, to_nanos
from .matrix import Matrix
from .notices import warn_of
from .reads import (
    Events, Picture, Range, Source, Subscription, Summary, follow_events, read_audit, read_events,
    read_firings, read_gaps, read_picture, read_ranking, read_rejected, read_summary,
)
from .sensors import Extent, SensorList
from .sql import open_database, with_exact_instants
from .table import Path, Table
from .writer import Writer

Sensors = Union[str, Sequence[str], None]
Classes = Union[str, Sequence[str], None]
Tags = Optional[Mapping[str, str]]
_Read = TypeVar("_Read", bound=Callable[..., Any])


def connect(
    cluster: Path | None = None, *, tz: str | None = None, warn: bool = True,
    with_late: bool = False
) -> Store:
    """Opens the cluster that the file describes; by default, $FREEZEFRAME_CLUSTER.

    An instant that names no zone is in `tz`, or else in the local zone. Each read looks for
    gaps, late records and values in doubt, and gives a DataWarning of any. `warn=False` spares it
    those further requests, for a program that looks for them itself. `with_late` is the default of
    each read that takes it.
    """
    cluster = cluster or os.environ.get("FREEZEFRAME_CLUSTER")
    if not cluster:
        raise Invalid("give a cluster file, or set FREEZEFRAME_CLUSTER")
    _native.check_cluster_file(os.fspath(cluster))
    return Store(os.path.abspath(cluster), tz or "", warn, with_late)


Derive = Union[str, Sequence[str], Mapping[str, str]]


def _texts(given: str | Sequence[str] | None) -> list[str]:
    return [given] if isinstance(given, str) else [] if given is None else list(given)


def _definitions(derive: Derive) -> list[str]:
    if not isinstance(derive, Mapping):
        return _texts(derive)
    return [f'"{name}" = {expression}' for name, expression in derive.items()]


def _aliases(aliases: Derive) -> list[str]:
    if not isinstance(aliases, Mapping):
        return _texts(aliases)
    return [f"{name}={glob}" for name, glob in aliases.items()]


def _step(every: Duration | None) -> int | None:
    return None if every is None else duration_to_nanos(every)


def _globs(sensors: Sensors) -> list[str]:
    if sensors is not None and len(sensors) == 0:
        raise Invalid("`sensors` is empty; leave it out to read all sensors")
    return _texts(sensors)


def _options(
    classes: Classes, wait: Duration, replica: int | None,
    sensors: Sensors = None, tags: Tags = None,
    channels: Sensors = None, current_names: bool = False, counts: bool = False, derive: Derive = ()
) -> _native.ReadOptions:
    return _native.ReadOptions(
        _globs(sensors), dict(tags or {}), duration_to_nanos(wait), replica, _globs(channels),
        current_names, counts, _definitions(derive)
    ).of_classes(_texts(classes))


def _following_the_name(read: _Read) -> _Read:
    """A dataset may be dropped, and another given its name, while a store is connected to it."""

    @functools.wraps(read)
    def retried(store: Store, *args: Any, **options: Any) -> Any:
        try:
            return read(store, *args, **options)
        except Lost:
            with store._lock.get():
                store._sources.pop(options.get("dataset", "live"), None)
        return read(store, *args, **options)

    return cast(_Read, retried)


class Store:
    """Threads may share it, and other threads run while a call waits.

    Reads take `sensors` (a glob, or a list of them) and `tags` to choose sensors, `wait` for how
    long the instant may take to become stable, and `replica` to ask one roster position only.
    `channels` takes globs too. Names, tags and rates are those of the instant, or of a span's end,
    unless `current_names`. `with_late` adds the records that came too late, and `revision` only
    those that had been logged by then. `counts` gives scaled channels as they are stored.
    `derive` adds channels, as {"V": "rms(Va)"} or "V = rms(Va)". `aliases` renames those that
    match, as {"hz": "*_FREQ"}. `long` gives a row for each sensor, time and channel.
    `classes` reads, and waits for, only a class of sensors, or a list of them.
    `allow_lost` reads the lost instants of a span as a gap, and warns of them.
    They raise Unstable, Expired, Lost or Unavailable, and never give part of an answer.
    """

    def __init__(
        self, cluster: str, zone: str, warns: bool = True, with_late: bool = False
    ) -> None:
        self._cluster = cluster
        self._with_late = with_late
        self._warns = warns
        self._zone = zone
        self._sources: dict[str, Source] = {}
        self._lock = OfThisProcess(threading.Lock(), threading.Lock)
        self._database: OfThisProcess[Any] | None = None

    @_following_the_name
    def at(
        self, instant: Instant, *, dataset: str = "live", sensors: Sensors = None,
        tags: Tags = None, wait: Duration = "1s", replica: int | None = None,
        channels: Sensors = None, current_names: bool = False, counts: bool = False,
        derive: Derive = (), classes: Classes = (),
        with_late: bool | None = None, revision: Instant | None = None,
        aliases: Derive = (), long: bool = False
    ) -> Picture:
        """What each sensor showed at an instant."""
        source = self._source(dataset)
        options = _options(classes, wait, replica, sensors, tags, channels, current_names, counts,
                           derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        at = self._nanos(instant, source, options)
        options = self._view(source, at, options, with_late, revision)
        return read_picture(source, at, options, long)

    @_following_the_name
    def subscribe(
        self, rate: float, *, after: Instant | None = None, dataset: str = "live",
        sensors: Sensors = None, tags: Tags = None, wait: Duration | None = None,
        replica: int | None = None, channels: Sensors = None, current_names: bool = False,
        counts: bool = False, derive: Derive = (), classes: Classes = (),
        aliases: Derive = ()
    ) -> Subscription:
        """One picture for each report of devices that report `rate` times a second, on the second.

        It starts with the first report after `after`, or after now; to resume, give the last one's
        `time`. It waits out any stall, unless `wait` says how overdue a picture may be.
        """
        source = self._source(dataset)
        options = _options(classes, "1s" if wait is None else wait, replica, sensors, tags,
                           channels, current_names, counts, derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        start = None if after is None else self._nanos(after, source, options)
        stream = source.reader.subscribe(rate, start, options, wait is not None)
        return Subscription(source, options, stream)

    @_following_the_name
    def range(
        self, start: Instant, end: Instant, *, dataset: str = "live", sensors: Sensors = None,
        tags: Tags = None, wait: Duration = "1s", replica: int | None = None,
        channels: Sensors = None, current_names: bool = False, counts: bool = False,
        derive: Derive = (), classes: Classes = (),
        with_late: bool | None = None, revision: Instant | None = None,
        aliases: Derive = (), long: bool = False, every: Duration | None = None,
        order: str = "time", allow_lost: bool = False
    ) -> Range:
        """Every record stamped after `start`, up to and including `end`.

        With `every`, it has the picture at each multiple of that instead. `order="stored"` is
        quicker than "time": it keeps only each sensor's records in order, and gives pandas and
        Arrow the sensors as categories.
        """
        if order not in ("time", "stored"):
            raise Invalid(f"the order must be 'time' or 'stored', and not {order!r}")
        source = self._source(dataset)
        options = _options(classes, wait, replica, sensors, tags, channels, current_names, counts,
                           derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        options = options.allowing_lost(allow_lost)
        span = self._span(start, end, source, options)
        options = self._view(source, span[1], options, with_late, revision)
        by_present_names = current_names and (_globs(sensors) or tags)
        return Range(source, span, options,
                     (_globs(sensors), dict(tags or {})) if by_present_names else None,
                     _step(every), long, order == "stored")

    @_following_the_name
    def matrix(
        self, start: Instant, end: Instant, channel: str, rate: float, *, dataset: str = "live",
        sensors: Sensors = None, tags: Tags = None, wait: Duration = "1s",
        replica: int | None = None, current_names: bool = False, counts: bool = False,
        derive: Derive = (), classes: Classes = (), with_late: bool | None = None,
        revision: Instant | None = None, aliases: Derive = (), allow_lost: bool = False
    ) -> Matrix:
        """That channel of each sensor that has it, in a row for each exact 1 / `rate` seconds."""
        source = self._source(dataset)
        options = _options(classes, wait, replica, sensors, tags, channel, current_names, counts,
                           derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        options = options.allowing_lost(allow_lost)
        span = self._span(start, end, source, options)
        return Matrix(source, span, rate, self._view(source, span[1], options, with_late, revision))

    @_following_the_name
    def summary(
        self, start: Instant, end: Instant, *, points: int = 1, dataset: str = "live",
        sensors: Sensors = None, tags: Tags = None, wait: Duration = "1s",
        replica: int | None = None, channels: Sensors = None, current_names: bool = False,
        counts: bool = False, derive: Derive = (), classes: Classes = (),
        with_late: bool | None = None, revision: Instant | None = None,
        aliases: Derive = (), every: Duration | None = None, allow_lost: bool = False
    ) -> Summary:
        """The count, min, mean and max of each channel, in `points` equal windows.

        With `every`, the windows end at each multiple of that instead.
        Records with bad data are left out, and counted in `bad`. Angles are averaged as angles.
        """
        if not 0 < points < 2**32:
            raise Invalid(f"a summary cannot have {points} points")
        if points != 1 and every is not None:
            raise Invalid("give either `points` or `every`")
        source = self._source(dataset)
        options = _options(classes, wait, replica, sensors, tags, channels, current_names, counts,
                           derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        options = options.allowing_lost(allow_lost)
        span = self._span(start, end, source, options)
        options = self._view(source, span[1], options, with_late, revision)
        summary = read_summary(source, span, points, _step(every), options)
        if self._warns:
            warn_of(_native.notices_of_summary(source.reader, *span, options))
        return summary

    @_following_the_name
    def events(
        self, start: Instant, end: Instant, *, where: str | Sequence[str] = (),
        dataset: str = "live", sensors: Sensors = None, tags: Tags = None, wait: Duration = "1s",
        replica: int | None = None, channels: Sensors = None, current_names: bool = False,
        counts: bool = False, derive: Derive = (), classes: Classes = (),
        with_late: bool | None = None, revision: Instant | None = None,
        aliases: Derive = (), allow_lost: bool = False
    ) -> Events:
        """Each change of a boolean or, with `where="v? < 200"`, when conditions began and ended."""
        source = self._source(dataset)
        options = _options(classes, wait, replica, sensors, tags, channels, current_names, counts,
                           derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        conditions = _texts(where)
        options = options.allowing_lost(allow_lost)
        span = self._span(start, end, source, options)
        options = self._view(source, span[1], options, with_late, revision, conditions)
        return read_events(source, span, conditions, options)

    @_following_the_name
    def rank(
        self, start: Instant, end: Instant, *, where: str, dataset: str = "live",
        sensors: Sensors = None, tags: Tags = None, wait: Duration = "1s", derive: Derive = (),
        classes: Classes = (), with_late: bool | None = None, revision: Instant | None = None,
        aliases: Derive = (), allow_lost: bool = False
    ) -> Table:
        """The sensors that met a condition such as "v? < 200", by how far each went past it."""
        source = self._source(dataset)
        options = _options(classes, wait, None, sensors, tags, derive=derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        options = options.allowing_lost(allow_lost)
        span = self._span(start, end, source, options)
        return read_ranking(source, span, where,
                            self._view(source, span[1], options, with_late, revision, [where]))

    def follow_events(
        self, *, where: str | Sequence[str] = (), after: Instant = "now", dataset: str = "live",
        sensors: Sensors = None, tags: Tags = None, channels: Sensors = None, derive: Derive = (),
        classes: Classes = (),
        aliases: Derive = ()
    ) -> Iterator[Events]:
        """As `events`, some at a time as they happen, for ever. It waits out any stall."""
        source = self._source(dataset)
        options = _options(classes, "1s", None, sensors, tags, channels, derive=derive)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        return follow_events(source, self._nanos(after, source, options), _texts(where), options)

    @_following_the_name
    def changes(
        self, start: Instant | None = None, *, cursor: str | None = None, to: Instant | None = None,
        follow: bool = False, with_late: bool | None = None,
        partition: str | tuple[int, int] = "0/1", dataset: str = "live", sensors: Sensors = None,
        tags: Tags = None, wait: Duration = "1s", channels: Sensors = None, counts: bool = False,
        classes: Classes = (), aliases: Derive = (), long: bool = False
    ) -> Changes:
        """Every record after `start`, or after the batch that gave `cursor`, once, in batches.

        It ends at `to`, or at what is stable now; or if it is to `follow`, never. `with_late` adds
        each late record when it is logged. `partition` is "K/N" or (K, N), a part of the sensors.
        """
        if cursor == "":
            raise Invalid("the cursor is empty")
        source = self._source(dataset)
        options = _options(classes, wait, None, sensors, tags, channels, counts=counts)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        first, last = (None if each is None else self._nanos(each, source, options)
                       for each in (start, to))
        part = partition if isinstance(partition, str) else "{}/{}".format(*partition)
        feed = _native.ChangeFeed(source.reader, first, cursor or "", last, follow,
                                  self._shows_late(with_late), part, options)
        return Changes(source, feed, long)

    @_following_the_name
    def gaps(
        self, start: Instant, end: Instant, *, dataset: str = "live", sensors: Sensors = None,
        tags: Tags = None, wait: Duration = "1s", replica: int | None = None,
        channels: Sensors = None, current_names: bool = False, classes: Classes = (),
        with_late: bool | None = None, revision: Instant | None = None, allow_lost: bool = False
    ) -> Table:
        """Where sensors missed reports, or their gateway was away.

        With late records it counts those in each gap, and lists the time before a sensor's first
        saved record if that has any.
        """
        source = self._source(dataset)
        options = _options(classes, wait, replica, sensors, tags, channels, current_names)
        options = source.with_read_classes(options)
        options = options.allowing_lost(allow_lost)
        span = self._span(start, end, source, options)
        return read_gaps(source, span, self._view(source, span[1], options, with_late, revision),
                         self._shows_late(with_late) or revision is not None)

    @_following_the_name
    def rejected(
        self, start: Instant | None = None, end: Instant | None = None, *, dataset: str = "live",
        sensors: Sensors = None, tags: Tags = None, channels: Sensors = None,
        current_names: bool = False, counts: bool = False, classes: Classes = (),
        aliases: Derive = (), long: bool = False
    ) -> Table:
        """The late log: records that were rejected, each with its reason."""
        source = self._source(dataset)
        options = _options(classes, "1s", None, sensors, tags, channels, current_names, counts)
        options = source.with_read_classes(options.with_aliases(_aliases(aliases)))
        first = ALL_TIME[0] if start is None else self._nanos(start, source, options)
        last = ALL_TIME[1] if end is None else self._nanos(end, source, options)
        warn_of(_native.notices_of_late_log(source.reader, first, last, options))
        return read_rejected(source, (first, last), options, long)

    @_following_the_name
    def digest(
        self, instant: Instant, *, dataset: str = "live", wait: Duration = "1s",
        replica: int | None = None, classes: Classes = ()
    ) -> str:
        """A hash of the whole snapshot at an instant, to cite in a report."""
        source, options = self._source(dataset), _options(classes, wait, replica)
        return source.reader.digest(self._nanos(instant, source, options), options)

    @_following_the_name
    def verify(
        self, instant: Instant, digest: str | None = None, *, dataset: str = "live",
        wait: Duration = "1s", classes: Classes = ()
    ) -> str:
        """The digest, from every replica. Raises Mismatch unless all agree, and with `digest`."""
        source, options = self._source(dataset), _options(classes, wait, None)
        return source.reader.verify(self._nanos(instant, source, options), options, digest or None)

    @_following_the_name
    def sensors(
        self, sensors: Sensors = None, *, dataset: str = "live", tags: Tags = None,
        classes: Classes = ()
    ) -> SensorList:
        """The names of the sensors that match. Each also has its channels, units and tags."""
        catalog = self._source(dataset).fresh_catalog()
        ids = catalog.select(_globs(sensors), dict(tags or {}), *_texts(classes))
        return SensorList(catalog, ids)

    @_following_the_name
    def extent(
        self, *, dataset: str = "live", wait: Duration = "1s", classes: Classes = ()
    ) -> Extent:
        """The instants of a dataset's first and last records."""
        return Extent.of(*self._source(dataset).reader.extent(_options(classes, wait, None)))

    @_following_the_name
    def firings(self, *, dataset: str = "live") -> Table:
        """Each firing of the dataset's triggers, the newest first, with the span around it."""
        return read_firings(self._source(dataset))

    def audit(self, *, dataset: str | None = None) -> Table:
        """Who changed a name, a rate, a retention or a hold, or forced a recovery, and when."""
        return read_audit(self._cluster, dataset)

    def sql(self, query: str, parameters: object = None) -> Any:
        """A DuckDB relation. The query may read `freezeframe_range(t0, t1)` and the like."""
        with self._lock.get():
            if self._database is None:
                connect = functools.partial(open_database, self._cluster, self._zone,
                                            self._with_late, self._warns)
                self._database = OfThisProcess(connect(), connect)
            connection = self._database.get().cursor()
        return connection.sql(query, params=with_exact_instants(parameters))

    def writer(
        self, *, dataset: str = "live", sensor_class: str | None = None, slot: str | None = None,
        spool: Path | None = None
    ) -> Writer:
        """The sensors that it registers are put in `sensor_class`, or else in the default class.

        With a `slot`, which is its lasting name, and a `spool`, which is a folder, it keeps its
        records through an outage and its own restart.
        """
        return Writer(self._cluster, dataset, self._zone, sensor_class or "", slot or "",
                      os.path.abspath(spool) if spool else "")

    def import_table(
        self, table: Any, *, dataset: str, time: str = "time", sensor: str | None = None,
        tz: str | None = None, keep_open: bool = False, rate: float | None = None,
        angles: Mapping[str, str] | None = None, stat_covers: str | None = None
    ) -> int:
        """Loads a pandas or Arrow table, or a Parquet file, into an archive. Gives the row count.

        `time` names the column of times. One that has no zone is in `tz`. Without that it is in
        UTC, with a warning, or is refused if `connect` was given another zone. `sensor` names the
        column of sensor names, or else the one sensor; by default that is the column "sensor", or
        else the dataset's name. The other columns are channels. `rate` is the sensors' rows a
        second, or 0 for none; by default the rows show it. The archive is created if need be, and
        finished unless `keep_open`. `angles` maps a column or a glob to "deg", "rad" or "none", as
        `import --angle` does, and `stat_covers` is "row" or "pmu", as for `import --stat-covers`.
        """
        sensors = split_by_sensor(table, time, sensor, dataset, tz, self._zone,
                                  _native.Namesakes(self._cluster, dataset).units)
        named = [records.name for records in sensors] == [sensor]
        settings = [f"{column}={unit}" for column, unit in (angles or {}).items()]
        for note in _native.import_records(self._cluster, dataset, sensors, keep_open, named,
                                           rate, settings, stat_covers):
            warnings.warn(note, stacklevel=2)
        return sum(len(records.times) for records in sensors)

    def close(self) -> None:
        """Drops the connections. Answers that were already read stay good."""
        with self._lock.get():
            self._sources.clear()
            self._database = None

    def __enter__(self) -> Store:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _shows_late(self, with_late: bool | None) -> bool:
        return self._with_late if with_late is None else with_late

    def _view(
        self, source: Source, end: int, options: _native.ReadOptions, with_late: bool | None,
        revision: Instant | None, where: Sequence[str] = ()
    ) -> _native.ReadOptions:
        if revision is None and not self._shows_late(with_late):
            return options
        given = None if revision is None else self._nanos(revision, source, options)
        return source.reader.with_revision(end, options, given, where)

    def _source(self, dataset: str) -> Source:
        with self._lock.get():
            if dataset not in self._sources:
                self._sources[dataset] = Source(self._cluster, dataset, self._warns)
            return self._sources[dataset]

    def _nanos(self, instant: Instant, source: Source, options: _native.ReadOptions) -> int:
        if isinstance(instant, str) and instant == "stable":
            return source.reader.stable(options)
        return to_nanos(instant, self._zone)

    def _span(
        self, start: Instant, end: Instant, source: Source, options: _native.ReadOptions
    ) -> tuple[int, int]:
        first, last = self._nanos(start, source, options), self._nanos(end, source, options)
        if first > last:
            raise Invalid(f"the span starts at {start}, after its end at {end}")
        return first, last
