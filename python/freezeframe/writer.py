"""Writes records through the C++ gateway."""

from __future__ import annotations

import warnings
from collections.abc import Iterable, Mapping, Sequence
from types import TracebackType
from typing import Any, Union

import numpy as np
import numpy.typing as npt

from . import _native
from .catalog import as_array
from .channels import Channel, channel_of, counts_channel_of, dtype_of, pack
from .errors import Invalid, Rejected
from .forks import OfThisProcess
from .instants import Instant, each_to_nanos, to_nanos
from .notices import DataWarning
from .reads import Picture
from .table import Array


class Receipt:
    """Stands for an appended record. It may be given as a cause at once."""

    __slots__ = ("_writer", "_receipt")

    def __init__(self, writer: OfThisProcess[_native.Writer], receipt: _native.Receipt) -> None:
        self._writer = writer
        self._receipt = receipt

    @property
    def token(self) -> str:
        """Names the record to any writer of the dataset, in any process.

        Once the record is saved, the token says so, and its effects wait for no other group.
        """
        return self._receipt.token

    @property
    def status(self) -> str:
        """Waits for the verdict: "saved", "late", "future", "cause_rejected" and so on.

        In an outage, a writer with a spool gives "spooled" until there is one.
        """
        return self._writer.get().wait(self._receipt, True)[0]

    @property
    def stamp(self) -> np.datetime64:
        """Waits until the record is saved. Raises Rejected if it is not."""
        status, stamp, why = self._writer.get().wait(self._receipt, False)
        if status != "saved":
            raise Rejected(f"{status}: {why}")
        return np.datetime64(stamp, "ns")

    def __str__(self) -> str:
        return self.token


Cause = Union[Receipt, Picture, str]
_NO_CAUSES: tuple[Cause, ...] = ()


def _tokens_of(causes: Iterable[Cause]) -> list[str]:
    if isinstance(causes, (str, Receipt, Picture)):
        raise TypeError("causes is a list of receipts, pictures or tokens")
    return [cause if isinstance(cause, str) else cause.token for cause in causes]


def _implied_channel(name: str, value: Any) -> Channel:
    """As for the `write` command: a plain number is a float64."""
    if np.asarray(value).dtype.kind == "U":
        raise Invalid(f"channel {name!r} is text, so declare its length: {{{name!r}: 'U16'}}")
    plain = all(isinstance(each, (int, float)) and not isinstance(each, bool)
                for each in (value if isinstance(value, (list, tuple, range)) else [value]))
    return channel_of(name, np.float64 if plain else np.asarray(value).dtype)


class Writer:
    """Appending does not wait. Records are saved once `flush` or `close` has returned.

    Use it in a `with` block, which closes it.
    """

    def __init__(self, cluster: str, dataset: str, zone: str, sensor_class: str = "",
                 slot: str = "", spool: str = "") -> None:
        self._own = OfThisProcess(_native.Writer(cluster, dataset, sensor_class, slot, spool))
        self._has_spool = bool(spool)
        self._zone = zone
        self._sensors: dict[str, tuple[int, np.dtype[np.void]]] = {}
        self._last_rows: tuple[list[str], Array, np.dtype[np.void]] | None = None
        # The names that are known to mean their sensors in that version of the catalogue.
        self._version = 0
        self._current: set[str] = set()
        self._closed = False
        for sentence in self._native.unsent(spool) if spool else ():
            warnings.warn(sentence, DataWarning, stacklevel=3)

    @property
    def _native(self) -> _native.Writer:
        return self._own.get()

    @property
    def lost_span(self) -> tuple[np.datetime64, np.datetime64] | None:
        """If this slot's last run was killed: when it may have lost what it had not flushed."""
        span = self._native.lost_span()
        return span and (np.datetime64(span[0], "ns"), np.datetime64(span[1], "ns"))

    def declare(
        self, sensors: str | Sequence[str], channels: Mapping[str, npt.DTypeLike], *,
        rate: float = 0, tags: Mapping[str, str] | None = None,
        units: Mapping[str, str] | None = None,
        scales: Mapping[str, float | tuple[float, float]] | None = None
    ) -> None:
        """Registers sensors with typed channels, such as {"hz": "float32", "open": bool}.

        `scales` gives an int16 or int32 channel its scale, or its scale and offset. Such a channel
        is written as counts, and read in its unit.
        """
        scalings = {name: given if isinstance(given, tuple) else (given, 0.0)
                    for name, given in (scales or {}).items()}
        typed = [(counts_channel_of if name in scalings else channel_of)(name, dtype)
                 for name, dtype in channels.items()]
        for fact, named in (("unit", set(units or ())), ("scale", set(scalings))):
            if strays := named - set(channels):
                raise Invalid(f"there is a {fact} for {sorted(strays)}, but no such channel")
        names = [sensors] if isinstance(sensors, str) else list(sensors)
        if not self._sensors.keys().isdisjoint(names):  # Its sensor may just have been renamed.
            self._native.fetch_catalog()
        self._declare(names, typed, rate, tags, units, scalings)

    def append(
        self, sensor: str, values: Mapping[str, Any], *, time: Instant | None = None,
        causes: Iterable[Cause] = _NO_CAUSES
    ) -> Receipt:
        """A new sensor is registered from its first record. With no `time`, it is never late."""
        self._follow_catalog()
        if sensor not in self._current:
            self._take_on([sensor], values, time is None)
        sensor_id, dtype = self._sensors[sensor]
        tokens = None if causes is _NO_CAUSES else _tokens_of(causes)
        nanos = None if time is None else to_nanos(time, self._zone)
        receipt = self._native.append_plain(sensor_id, nanos, values, tokens)
        if receipt is None:  # Some value needs converting, or refusing.
            packed = pack(values, dtype, 1).tobytes()
            receipt = self._native.append(sensor_id, nanos, packed, tokens or [])
        return Receipt(self._own, receipt)

    def append_many(
        self, sensors: str | Sequence[str], values: Mapping[str, npt.ArrayLike], *,
        time: Instant | npt.ArrayLike | None = None, causes: Iterable[Cause] = _NO_CAUSES
    ) -> None:
        """Appends a record for each row of the arrays in `values`.

        `sensors` and `time` are each one for all rows, or one for each. The sensors must all have
        the same channels. Every row is an effect of all the `causes`.
        """
        tokens = _tokens_of(causes)
        names = [sensors] if isinstance(sensors, str) else sensors
        if len(names) == 0:
            return
        ids, dtype = self._resolve(names if isinstance(names, list) else list(names), values,
                                   time is None)
        if isinstance(sensors, str):
            columns: list[Any] = [time, *values.values()]
            ids = np.full(np.prod(np.broadcast_shapes(*map(np.shape, columns)), dtype=int), ids[0])
        times: Any = time
        if time is not None and np.ndim(times) == 0:
            times = np.full(len(ids), to_nanos(times, self._zone))
        elif time is not None:
            times = each_to_nanos(time, self._zone)
            if times.shape != ids.shape:
                raise Invalid(f"there are {len(times)} times for {len(ids)} records")
        self._native.append_many(ids, times, pack(values, dtype, len(ids)), tokens)

    def flush(self) -> None:
        """Waits for every verdict. Raises Rejected if any since the last flush is a rejection.

        In an outage, a writer with a spool waits only until the records are synced there.
        """
        self._native.flush(False)

    def close(self) -> None:
        """Flushes, and lets go of the sensors. If it raises Unavailable, it may be called again."""
        if self._closed or self._own.inherited:
            return
        try:
            self._native.flush(True)
        except Rejected:
            self._closed = True
            raise
        self._closed = True

    def __enter__(self) -> Writer:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None,
        traceback: TracebackType | None
    ) -> None:
        try:
            self.close()
        except Rejected:
            if error is None:
                raise

    def _declare(
        self, names: list[str], channels: list[Channel], rate: float = 0,
        tags: Mapping[str, str] | None = None, units: Mapping[str, str] | None = None,
        scales: dict[str, tuple[float, float]] | None = None, waits: bool = True
    ) -> None:
        declared = self._native.declare(names, channels, dict(tags or {}), rate, dict(units or {}),
                                        scales or {})
        ids = as_array(declared, np.uint32)
        if waits:
            self._await_groups(ids)
        dtype = dtype_of(channels)
        self._sensors.update((name, (int(id_), dtype)) for name, id_ in zip(names, ids))

    def _await_groups(self, ids: Array) -> None:
        if not self._has_spool:  # That takes records though no group does.
            self._native.wait_until_ready(ids)

    def _follow_catalog(self) -> None:
        version = self._native.catalog_version()
        if version != self._version:
            self._version, self._current, self._last_rows = version, set(), None

    def _take_on(self, names: Iterable[str], values: Mapping[str, Any], waits: bool) -> None:
        """Adopts the sensors that are registered, and registers the rest to fit `values`.

        A name goes on meaning a sensor that was renamed, until another sensor has it.
        Only a record with no time `waits` to hear of another writer: any other could become late.
        """
        dataset, current = self._native.dataset(), self._current
        entries = {name: dataset.find(name) for name in names if name not in current}
        found = {name: entry for name, entry in entries.items()
                 if name not in self._sensors or (entry and entry[0] != self._sensors[name][0])}
        if None in found.values():  # It may just have been registered, with other types.
            self._native.fetch_catalog()
            dataset = self._native.dataset()
            found = {name: dataset.find(name) for name in found}
        if known := {name: entry for name, entry in found.items() if entry is not None}:
            ids = np.array([entry[0] for entry in known.values()], np.uint32)
            self._native.adopt(ids)
            if waits:
                self._await_groups(ids)
            self._sensors.update((name, (e[0], dtype_of(e[1]))) for name, e in known.items())
        if new := [name for name, entry in found.items() if entry is None]:
            self._declare(new, [_implied_channel(name, value) for name, value in values.items()],
                          waits=waits)
        current.update(entries)

    def _resolve(
        self, names: list[str], values: Mapping[str, Any], waits: bool
    ) -> tuple[Array, np.dtype[np.void]]:
        # A loop gives the same names each time, and comparing them is quicker than finding them.
        self._follow_catalog()
        last = self._last_rows
        if last is None or last[0] != names:
            distinct = dict.fromkeys(names)
            self._take_on(distinct, values, waits)
            dtypes = {self._sensors[name][1] for name in distinct}
            if len(dtypes) > 1:
                raise Invalid("the sensors of one call must all have the same channels")
            id_of = {name: self._sensors[name][0] for name in distinct}
            ids = np.fromiter(map(id_of.__getitem__, names), np.uint32, len(names))
            last = self._last_rows = (list(names), ids, dtypes.pop())
        return last[1], last[2]
