"""Reads a dataset of frames through one long-lived Python reader, and through a fast `watch`."""

import contextlib
import dataclasses
import functools
import hashlib
import itertools
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any

import numpy as np

from .frames import (EVENT, GAP, LATE_SENSORS, LOW, MANGLED, PMU_LATENESS, PMUS, WIDTH, WINDOW,
                     Array, FrameRead, FrameRecord, Refusal, Subscription, may_be_renamed, name_of,
                     rows_of)
from .jobs import Flag
from .published import PUBLISHED, hear
from .raw import pictures_in
from .record import HANG_S
from .site import HUB, PATIENCE_S, Client, Process
from .writers import MS

PACERS = 4
NAMED_ROWS_MAX = 5000  # Names are slow to check.
WATCH_PERIOD, WATCH_WAIT_S = 250_000, 5
LATE_FLAG = 1 << 7
LATE_SPAN = 3000 * MS
DERIVED = {"summary": WINDOW, "events": EVENT, "gaps": GAP}
BURST = 100  # With this many pictures asked at once, a reader changes the way in which it asks.


@functools.cache
def sensor_named(name: str) -> int:
    return int(name.split("/")[1])


def sensors_in(table: Any) -> Array:
    return np.fromiter(map(sensor_named, table["sensor"]), int)


def named_b_in(table: Any) -> Array | None:
    if not 0 < len(table) <= NAMED_ROWS_MAX:
        return None
    return np.array(sorted(sensor_named(name) for name in set(table["sensor"]) if name[0] == "b"),
                    np.int16)


def columns_in(table: Any, columns: np.dtype[np.void]) -> Array:
    rows = np.empty(len(table), columns)
    rows["sensor"] = sensors_in(table)
    for name in (columns.names or ())[1:]:
        rows[name] = table[name].astype(columns[name])
    return rows.compress(table["channel"] == "n") if columns == WINDOW else rows


def rows_in(table: Any) -> Array:
    if len(table) == 0:
        return FrameRead("", 0).rows
    rows = rows_of(table, table["stamp"].view(np.int64))
    if len(rows) <= NAMED_ROWS_MAX:
        rows["frame"][rows["sensor"] != sensors_in(table)] = MANGLED
    return rows


def _await_while_printing(process: Process, printed: IO[bytes], stopping: Flag) -> None:
    size, grew = 0, time.monotonic()
    while process.poll() is None and not stopping.wait(0.1):
        if size < (size := os.fstat(printed.fileno()).st_size):
            grew = time.monotonic()
        assert time.monotonic() - grew < WATCH_WAIT_S + HANG_S, "`watch` hangs"
    process.kill()
    process.wait()


class FrameReaders:
    def __init__(self, client: Client, record: FrameRecord, began: int) -> None:
        self.record = record
        self._client, self._began = client, began
        self._package = client.package()
        self._store = client.connect_to_time_reads()
        self._alike: dict[str, Array] = {}

    def run(self, seed: int, rate: int, stopping: Flag) -> FrameRecord:
        with ThreadPoolExecutor(PACERS + 8) as pool:
            jobs = [pool.submit(self._pace, stopping, PACERS * 10**9 // rate, n)
                    for n in range(PACERS)]
            jobs += [pool.submit(self._ask, stopping, f"{seed} {n}", 5 / rate) for n in range(2)]
            jobs += [pool.submit(self._burst, stopping, 100 / rate)]
            jobs += [pool.submit(self._watch, stopping)] if self.record.dataset == PMUS else []
            jobs += [pool.submit(self._subscribe, stopping, seed, rate // 5)]
            if self.record.dataset == PMUS:
                jobs += [pool.submit(self._ask_with_late, stopping, seed, 25 / rate),
                         pool.submit(self._await_revisions, stopping),
                         pool.submit(self._hear_publish, stopping, rate // 5, 10**9 // rate)]
        for job in jobs:
            job.result()
        return self.record

    def _perform(self, read: FrameRead, wait_s: float, with_late: bool = False) -> FrameRead:
        options: dict[str, object] = {
            "dataset": self.record.dataset, "replica": read.replica,
            "wait": f"{round(wait_s * 1000)}ms", "sensors": None if read.glob == "*" else read.glob,
            **({"with_late": True, "revision": read.revision} if with_late else {})}
        read = dataclasses.replace(read, began=time.time_ns())
        if read.kind == "picture":
            answer = table = self._store.at(read.end, **options)
        elif read.kind == "range":
            table = (answer := self._store.range(read.start, read.end, **options)).load()
        elif read.kind == "events":
            answer = table = self._store.events(read.start, read.end, where=f"x < {LOW}", **options)
        elif read.kind == "gaps":
            answer = table = self._store.gaps(read.start, read.end, **options)
        else:
            answer = table = self._store.summary(read.start, read.end, points=7, **options)
        read.revision = int(answer.revision.astype(np.int64)) if with_late else None
        return self._note(read, table)

    def _note(self, read: FrameRead, table: Any) -> FrameRead:
        rows = columns_in(table, DERIVED[read.kind]) if read.kind in DERIVED else rows_in(table)
        if read.revision:
            is_late = table["flags"] & LATE_FLAG != 0
            read.late, rows = rows[is_late], rows[~is_late]
        read.rows = self._alike.setdefault(read.kind + hashlib.sha1(rows.tobytes()).hexdigest(),
                                           rows)
        read.named_b = named_b_in(table)
        read.ended = time.time_ns()
        self.record.reads.append(read)
        return read

    @contextlib.contextmanager
    def _noting_refusals(self, wait_s: float, replica: int | None = None) -> Iterator[None]:
        package, began = self._package, time.time_ns()
        try:
            yield
        except (package.Unstable, package.Unavailable, package.Overloaded) as refusal:
            self.record.refusals.append(Refusal(type(refusal).__name__, began, time.time_ns(),
                                                round(wait_s * 1e9), replica))

    def _try(self, read: FrameRead, wait_s: float) -> None:
        with self._noting_refusals(wait_s, read.replica):
            self._perform(read, wait_s)

    def _pace(self, stopping: Flag, period: int, turn: int) -> None:
        """Asks for an instant before it comes."""
        while not stopping.is_set():
            at = (time.time_ns() // period + 1) * period + turn * period // PACERS
            self._try(FrameRead("picture", at + 350_000 * (turn % 2)), 0.3)

    def _burst(self, stopping: Flag, period_s: float) -> None:
        with ThreadPoolExecutor(BURST) as pool:
            while not stopping.wait(period_s):
                first = time.time_ns() + 20 * MS
                reads = [FrameRead("picture", first + n * MS // 2) for n in range(BURST)]
                list(pool.map(self._try, reads, [0.3] * BURST))

    def _ask(self, stopping: Flag, seed: str, period_s: float) -> None:
        draw = random.Random(seed)
        while not stopping.wait(period_s):
            self._try(self._new(draw, time.time_ns()), draw.choice([0.02, 0.3]))

    def _new(self, draw: random.Random, now: int) -> FrameRead:
        kinds = ["picture", "picture", "range", "summary", "events"]
        if self.record.dataset == PMUS:  # Only the concentrator's sensors have a rate.
            kinds += ["gaps"]
        kind = draw.choice(kinds)
        end = draw.choice([now + draw.randint(-10 * MS, 20 * MS), draw.randint(self._began, now)])
        one = name_of(draw.choice([n for n in range(WIDTH) if not may_be_renamed(n)]))
        glob = draw.choice(["*", one, one, "a/*", "b/*"])
        reach = (2000 if glob == one else 20) * MS * draw.choice([1, 1, 1, 5])
        if kind == "summary" and draw.random() < (0.5 if glob == one else 0.05):
            reach = end - self._began + 10**9
        start = 0 if kind == "picture" else end - draw.randint(MS, reach)
        if kind in ("events", "gaps"):
            end = max(end, self._began + 1)
            start = max(end - draw.randint(MS, 10**draw.choice([9, 9, 10, 11])), self._began)
        return FrameRead(kind, end, start, glob, draw.choice([None, None, 0, 1, 2]))

    def _ask_with_late(self, stopping: Flag, seed: int, period_s: float) -> None:
        """Asks at the newest revision, and again at earlier ones while the late log grows."""
        draw = random.Random(seed)
        answered: list[FrameRead] = []
        while not stopping.wait(period_s):
            end = time.time_ns() - draw.randint(0, LATE_SPAN)
            read = draw.choice([FrameRead("picture", end),
                                FrameRead("range", end, end - LATE_SPAN)])
            if answered and draw.random() < 0.5:
                read = draw.choice(answered[-draw.choice([20, 10**9]):])
            read = dataclasses.replace(read, glob=name_of(draw.choice(LATE_SENSORS)),
                                       replica=draw.choice([None, 0, 1, 2]))
            with self._noting_refusals(0.3, read.replica):
                answered.append(self._perform(read, 0.3, with_late=True))

    def _await_revisions(self, stopping: Flag) -> None:
        """Is answered just as each becomes final, and asks again once nothing is on its way."""
        answered: list[FrameRead] = []

        def ask(now: int) -> None:
            read = FrameRead("range", now, now - 3 * LATE_SPAN, name_of(0), revision=now)
            with self._noting_refusals(wait_s := 1.5 * PMU_LATENESS / 1e9):
                answered.append(self._perform(read, wait_s, with_late=True))

        with ThreadPoolExecutor(BURST) as pool:
            list(pool.map(ask, (time.time_ns() for _ in iter(lambda: stopping.wait(0.05), True))))
        with ThreadPoolExecutor(PACERS) as pool:
            list(pool.map(lambda read: self._perform(read, PATIENCE_S / 3, True), answered))

    def _subscribe(self, stopping: Flag, seed: int, rate: int) -> None:
        """It now and then gives up, falls behind and resumes."""
        draw = random.Random(seed)
        self.record.subscriptions.append(given := Subscription(rate, after := time.time_ns()))
        while not stopping.wait(draw.choice([0, 0, 0.5])):
            with self._noting_refusals(0.1):
                reports = self._store.subscribe(rate, after=after, dataset=self.record.dataset,
                                                wait=draw.choice([None, "100ms"]))
                for report in itertools.islice(reports, draw.randint(1, 5 * rate)):
                    after = int(report.time.astype(np.int64))
                    given.instants.append(at := int(report.at.astype(np.int64)))
                    self._note(FrameRead("picture", at), report)

    def _hear_publish(self, stopping: Flag, rate: int, own_period: int) -> None:
        """Each run resumes after the last frame of the one before."""
        self.record.subscriptions.append(given := Subscription(rate, time.time_ns()))
        while not stopping.wait(0.1):
            after = (given.instants or [given.after])[-1]
            for at, rows in hear(self._client, rate, after, 10, stopping):
                given.instants.append(at)
                self.record.reads.append(FrameRead("published", at, at - own_period * 3 // 2,
                                                   PUBLISHED, ended=time.time_ns(), rows=rows))

    def _watch(self, stopping: Flag) -> None:
        while not stopping.wait(2):
            with tempfile.TemporaryFile(dir=self._client.folder) as printed:
                began = time.time_ns()
                process = self._client.spawn(
                    HUB, "watch", "--dataset", PMUS, "--every", f"{WATCH_PERIOD}ns",
                    "--count", 4000, "--wait", f"{WATCH_WAIT_S}s", "--format", "raw",
                    stdout=printed, stdin=subprocess.DEVNULL)
                _await_while_printing(process, printed, stopping)
                printed.seek(0)
                self._take_watched(list(pictures_in(printed.read())), began)

    def _take_watched(self, pictures: list[Array], began: int) -> None:
        """A raw picture does not say its instant. The first that has a new frame fixes them all."""
        newest = [int(rows["stamp"].max(initial=0)) for rows in pictures]
        turn = next((n for n, stamp in enumerate(newest) if stamp != newest[0]), None)
        if turn is not None:
            first = (-(-newest[turn] // WATCH_PERIOD) - turn) * WATCH_PERIOD
            ended = time.time_ns()
            self.record.reads += [
                FrameRead("picture", first + n * WATCH_PERIOD, began=began, ended=ended, rows=rows)
                for n, rows in enumerate(pictures)]

    def read_back(self, seed: int, end: int) -> FrameRecord:
        """Reads everything from each replica, and asks new questions of the oldest history."""
        record, wait_s = self.record, PATIENCE_S / 3
        edges = [record.origin, *range(self._began, end, 10**9), end]
        for replica in range(3):
            parts = [self._perform(FrameRead("range", last, first, replica=replica), wait_s).rows
                     for first, last in zip(edges, edges[1:])]
        record.stored = np.concatenate(parts)
        self._read_late_log(end, wait_s)
        self._store.verify(end, dataset=record.dataset, wait=f"{round(wait_s)}s")
        draw = random.Random(seed)
        for _ in range(100):
            self._perform(self._new(draw, end - 20 * MS), wait_s)
        return record

    def _read_late_log(self, end: int, wait_s: float) -> None:
        """A backlog drains behind the present, so it may take a while to be whole."""
        record, deadline = self.record, time.monotonic() + wait_s
        due = np.array([f.width * bool(f.sent_to & ~f.cut_short) for f in record.frames])
        edges = [record.origin, *range(self._began, end, 5 * 10**9), end]
        while True:
            table = self._store.rejected(dataset=record.dataset)
            record.rejected = rows_in(table)
            kept = np.concatenate([record.stored["frame"], record.rejected["frame"]])
            counts = np.bincount(kept[kept != MANGLED], minlength=len(due))[:len(due)]
            overdue = time.monotonic() > deadline
            if (counts >= due).all() or overdue:
                record.shown_late = np.concatenate([
                    self._perform(FrameRead("range", last, first), wait_s, with_late=True).late
                    for first, last in zip(edges, edges[1:])])
                # Frames from just before a kill are not due, and may have come meanwhile.
                if overdue or len(self._store.rejected(dataset=record.dataset)) == len(table):
                    break
            time.sleep(1)
        record.future = record.rejected[np.asarray(table["reason"]) == "future"]


def read_frames(client: Client, dataset: str, began: int, seed: int, rate: int,
                stopping: Flag) -> FrameRecord:
    return FrameReaders(client, FrameRecord(dataset), began).run(seed, rate, stopping)


def read_frames_back(client: Client, record: FrameRecord, began: int, seed: int, end: int,
                     _: Flag) -> FrameRecord:
    return FrameReaders(client, record, began).read_back(seed, end)
