"""Each store that is timed. A read gives a function that marks its answer."""

import contextlib
import os
import subprocess
import sys
import time
import warnings
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow

from data_sets import CHANNELS, SECOND, START, Columns, DataSet
from marks import SAG_BELOW, WINDOW, WINDOWS, Answer, mark, mark_sags, mark_summary, total

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "system"))

from harness import Cluster  # noqa: E402


class ScanTally:
    """Takes a scan's tables. A timed scan only counts them."""

    def __init__(self, channels: Sequence[str], by_time: bool, checks: bool) -> None:
        self._channels, self._by_time, self._checks = channels, by_time, checks
        self._marks: list[list[int]] = []
        self._reached = 0

    def add(self, table: pyarrow.Table) -> None:
        if not self._checks or len(table) == 0:
            return
        self._marks.append(mark(table, self._channels))
        times = np.asarray(table["time"]).view("i8")
        assert not self._by_time or (np.diff(times, prepend=self._reached) >= 0).all()
        self._reached = times[-1]

    def answer(self) -> Answer:
        return lambda: total(self._marks)


class Store:
    layouts = [""]  # A peer has two tables, and gets the quicker for each read.
    layout = ""
    checks = False  # Whether a scan marks its tables as they go by.

    def __init__(self, data: DataSet, folder: Path) -> None:
        self.data, self.folder = data, folder
        self.load_seconds: dict[str, float] = {}  # For each layout.

    @contextlib.contextmanager
    def loading(self, layout: str = "") -> Iterator[None]:
        began = time.monotonic()
        yield
        self.load_seconds[layout] = self.load_seconds.get(layout, 0) + time.monotonic() - began

    def load(self, columns: Columns) -> None:
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError

    def cpu_seconds(self) -> float:
        return time.process_time()


class Freezeframe(Store):
    """An archive with three copies, whose nodes are on this machine."""

    def __init__(self, data: DataSet, folder: Path, build: Path, port: int, groups: int) -> None:
        super().__init__(data, folder)
        sys.path.insert(0, str(build / "python"))
        import freezeframe

        # The reads still look for gaps, as they do by default.
        warnings.simplefilter("ignore", freezeframe.DataWarning)
        self._program, self._groups = build / "freezeframe", groups
        self._run("local", "up", "--dir", folder, "--groups", groups, "--spares", 0, "--host",
                  "127.0.0.1", "--port", port)
        self._nodes = [Cluster.pid_in(node) for node in folder.glob("node-*/")]
        self._store: Any = freezeframe.connect(folder / "cluster.toml")

    def _run(self, *words: object) -> None:
        settings = {"FREEZEFRAME_REALTIME": "0",
                    "FREEZEFRAME_CLUSTER": str(self.folder / "cluster.toml")}
        subprocess.run([self._program, *map(str, words)], check=True, stdout=subprocess.DEVNULL,
                       env={**os.environ, **settings})

    def cpu_seconds(self) -> float:
        """The clocks' ids are those that `clock_getcpuclockid` would give."""
        return time.process_time() + sum(time.clock_gettime(~pid << 3 | 2) for pid in self._nodes)

    def close(self) -> None:
        self._run("local", "down", "--dir", self.folder)

    def load(self, columns: Columns) -> None:
        self._run("dataset", "create", "past", "--archive", "--groups", self._groups)
        with self.loading():
            self._load(columns)

    def _load(self, columns: Columns) -> None:
        names, rates = self.data.names, self.data.rates
        with self._store.writer(dataset="past") as writer:
            for rate in np.unique(rates)[::-1]:
                # At their true rates, one group would take them all.
                writer.declare(names[rates == rate].tolist(), dict.fromkeys(CHANNELS, "float32"),
                               rate=int(rate) * self._groups)
            for first in range(0, len(columns["time"]), 1 << 18):
                part = {name: values[first:first + (1 << 18)] for name, values in columns.items()}
                writer.append_many(names[part["sensor"]].tolist(),
                                   {name: part[name] for name in CHANNELS}, time=part["time"])
        self._run("dataset", "finish", "past")
        while not all(map(self._is_in_blocks, self.folder.glob("node-*/group-[0-9]*"))):
            time.sleep(0.05)

    def _is_in_blocks(self, replica: Path) -> bool:
        if int(replica.name.removeprefix("group-")) < self._groups:  # It is of the live dataset.
            return True
        with contextlib.suppress(FileNotFoundError), open(replica / "base", "rb") as base:
            return (2**62 - 1).to_bytes(8, "little") in base.read(32)
        return False

    def _range(self, start: int, end: int, by_time: bool = True, **options: Any) -> Any:
        order = {} if by_time else {"order": "stored"}
        return self._store.range(start, end, dataset="past", **order, **options)

    def picture(self, at: int) -> Answer:
        table = self._store.at(at, dataset="past", wait="20s").to_numpy()
        return lambda: mark(table, CHANNELS)

    def window(self, start: int, sensors: list[int]) -> Answer:
        names = self.data.names[sensors].tolist()
        table = self._range(start, start + WINDOW, sensors=names).load()
        return lambda: mark(table, CHANNELS)

    def one(self, sensor: int) -> Answer:
        name = self.data.names[sensor]
        table = self._range(START, self.data.end, sensors=name, channels="v").load()
        return lambda: mark(table, ["v"])

    def summary(self, sensor: int | None, channels: list[str]) -> Answer:
        table = self._store.summary(
            START, self.data.end, points=WINDOWS, dataset="past",
            sensors=None if sensor is None else self.data.names[sensor],
            channels=None if channels == CHANNELS else channels)
        return lambda: mark_summary(*(table[name] for name in ("count", "min", "mean", "max")))

    def events(self) -> Answer:
        table = self._store.events(START, self.data.end, where=f"v < {SAG_BELOW}", dataset="past")
        return lambda: mark({"time": table["time"][table["begins"]]}, [])

    def scan(self, channels: list[str], by_time: bool) -> Answer:
        tally = ScanTally(channels, by_time, self.checks)
        self._range(START, self.data.end, by_time,
                    channels=None if channels == CHANNELS else channels).for_each_chunk(
            lambda chunk: tally.add(chunk.to_arrow()))
        return tally.answer()

    def frame(self, end: int, by_time: bool) -> Answer:
        frame = self._range(START, end, by_time).to_pandas()
        return lambda: mark(frame.assign(time=frame["time"].astype("int64")), CHANNELS)


class SqlStore(Store):
    """In this process, with one copy. Its sensors are numbers, and its scans are in no order."""

    layouts = ["by_sensor", "by_rate"]
    ORDERS = {"by_sensor": "sensor, time", "by_rate": "rate, time"}
    ALL = ", ".join(["sensor", "time", *CHANNELS])
    DIVIDE = ""  # Of integers.
    AT_GREATEST = ""

    def _ask(self, sql: str) -> pyarrow.Table:
        raise NotImplementedError

    def _stream(self, sql: str) -> Iterable[pyarrow.Table]:
        raise NotImplementedError

    def _frame(self, sql: str) -> Any:
        return self._ask(sql).to_pandas()

    def _any_of(self, conditions: list[str]) -> str:
        return "by_rate WHERE " + " OR ".join(f"({each})" for each in conditions)

    def _source(self, columns: Columns) -> pyarrow.Table:
        rates = self.data.rates.astype("u2")[columns["sensor"]]
        return pyarrow.table({"rate": rates, **{name: np.asarray(columns[name])
                                                for name in ["sensor", "time", *CHANNELS]}})

    def _latest(self, source: str) -> pyarrow.Table:
        values = ", ".join(f"{self.AT_GREATEST}({name}, time)" for name in CHANNELS)
        table = self._ask(f"SELECT sensor, max(time), {values} FROM {source} GROUP BY sensor")
        return table.rename_columns(["sensor", "time", *CHANNELS])

    def picture(self, at: int) -> Answer:
        """Looks back one and a half periods, and then asks again for the silent sensors."""
        parts = [self._latest(self._any_of(
            [f"rate = {rate} AND time > {at - 3 * SECOND // 2 // rate} AND time <= {at}"
             for rate in np.unique(self.data.rates)]))]
        silent = np.setdiff1d(np.arange(len(self.data.rates)), np.asarray(parts[0]["sensor"]))
        if len(silent) > 0:
            parts.append(self._latest(f"by_sensor WHERE sensor IN ({listed(silent)}) "
                                      f"AND time > {at - 30 * SECOND} AND time <= {at}"))
        return lambda: total([mark(part, CHANNELS) for part in parts])

    def window(self, start: int, sensors: list[int]) -> Answer:
        table = self._ask(
            f"SELECT {self.ALL} FROM {self.layout} WHERE sensor IN ({listed(sensors)}) "
            f"AND rate IN ({listed(np.unique(self.data.rates[sensors]))}) "
            f"AND time > {start} AND time <= {start + WINDOW} ORDER BY time, sensor")
        return lambda: mark(table, CHANNELS)

    def one(self, sensor: int) -> Answer:
        table = self._ask(
            f"SELECT time, v FROM {self.layout} WHERE sensor = {sensor} ORDER BY time")
        return lambda: mark(table, ["v"])

    def summary(self, sensor: int | None, channels: list[str]) -> Answer:
        totals = ", ".join(f"{kind}({name}) AS {kind}_{name}"
                           for name in channels for kind in ("min", "avg", "max"))
        window = self.DIVIDE.format(f"time - {START + 1}", (self.data.end - START) // WINDOWS)
        where = "" if sensor is None else f"WHERE sensor = {sensor}"
        table = self._ask(f"SELECT sensor, {window} AS w, count(*) AS n, {totals} "
                          f"FROM {self.layout} {where} GROUP BY sensor, w")
        return lambda: mark_summary(np.tile(table["n"], len(channels)), *(
            np.concatenate([np.asarray(table[f"{kind}_{name}"]) for name in channels])
            for kind in ("min", "avg", "max")))

    def events(self) -> Answer:
        table = self._ask(f"SELECT sensor, time FROM {self.layout} WHERE v < {SAG_BELOW}")
        found = mark_sags(self.data, np.asarray(table["sensor"]), np.asarray(table["time"]))
        return lambda: found

    def scan(self, channels: list[str], by_time: bool) -> Answer:
        tally = ScanTally(channels, False, self.checks)
        for table in self._stream(f"SELECT sensor, time, {listed(channels)} FROM {self.layout}"):
            tally.add(table)
        return tally.answer()

    def frame(self, end: int, by_time: bool) -> Answer:
        frame = self._frame(f"SELECT {self.ALL} FROM {self.layout} WHERE time <= {end}")
        return lambda: mark(frame, CHANNELS)


def listed(items: Iterable[object]) -> str:
    return ", ".join(map(str, items))


def cores() -> int:
    return len(os.sched_getaffinity(0))


class DuckDb(SqlStore):
    DIVIDE = "({}) // {}"
    AT_GREATEST = "arg_max"

    def __init__(self, data: DataSet, folder: Path) -> None:
        super().__init__(data, folder)
        import duckdb

        folder.mkdir(exist_ok=True)
        self._database: Any = duckdb.connect(str(folder / "database"), config={
            "threads": cores(), "memory_limit": "6GB", "autoinstall_known_extensions": False,
            "autoload_known_extensions": False, "storage_compatibility_version": "latest"})

    def close(self) -> None:
        self._database.close()

    def load(self, columns: Columns) -> None:
        self._database.register("source", self._source(columns))
        for table in self.layouts:
            with self.loading(table):
                self._database.execute(f"CREATE TABLE {table} AS SELECT * FROM source "
                                       f"ORDER BY {self.ORDERS[table]}; CHECKPOINT")
        self._database.unregister("source")

    def _any_of(self, conditions: list[str]) -> str:
        parts = (f"SELECT * FROM by_rate WHERE {each}" for each in conditions)
        return f"({' UNION ALL '.join(parts)})"

    def _ask(self, sql: str) -> pyarrow.Table:
        return self._database.execute(sql).to_arrow_table()

    def _frame(self, sql: str) -> Any:
        return self._database.execute(sql).df()

    def _stream(self, sql: str) -> Iterator[pyarrow.Table]:
        self._database.execute(
            "SET preserve_insertion_order = false; SET streaming_buffer_size = '256MB'")
        yield from self._database.execute(sql).to_arrow_reader(1 << 17)
