"""Reads a dataset of frames through one long-lived Python reader, and through a fast `watch`."""

import dataclasses
import functools
import hashlib
import random
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from typing import Any

import numpy as np

from .frames import (MANGLED, PMUS, WIDTH, WINDOW, Array, FrameRead, FrameRecord, may_be_renamed,
                     name_of, rows_of)
from .raw import pictures_in
from .site import HUB, PATIENCE_S, Client
from .writers import MS

PACERS = 4
NAMED_ROWS_MAX = 5000  # Names are slow to check.
WATCH_PERIOD = 250_000
BURST = 100  # With this many pictures asked at once, a reader changes the way in which it asks.


@functools.cache
def sensor_named(name: str) -> int:
    return int(name.split("/")[1])


def sensors_in(table: Any) -> Array:
    return np.fromiter(map(sensor_named, table["sensor"]), int)


def windows_in(table: Any) -> Array:
    windows = np.empty(len(table), WINDOW)
    windows["sensor"] = sensors_in(table)
    for name in (WINDOW.names or ())[1:]:
        windows[name] = table[name].astype(WINDOW[name])
    return windows.compress(table["channel"] == "n")


def rows_in(table: Any) -> Array:
    if len(table) == 0:
        return FrameRead("", 0).rows
    rows = rows_of(table, table["stamp"].view(np.int64))
    if len(rows) <= NAMED_ROWS_MAX:
        rows["frame"][rows["sensor"] != sensors_in(table)] = MANGLED
    return rows


class FrameReaders:
    def __init__(self, client: Client, dataset: str, began: int) -> None:
        self.record = FrameRecord(dataset)
        self._client, self._began = client, began
        self._package = client.package()
        self._store = self._package.connect(client.cluster_file)
        self._refusals: Counter[str] = Counter()
        self._alike: dict[str, Array] = {}

    def run(self, seed: int, rate: int, stopping: Event) -> FrameRecord:
        with ThreadPoolExecutor(PACERS + 4) as pool:
            jobs = [pool.submit(self._pace, stopping, PACERS * 10**9 // rate, n)
                    for n in range(PACERS)]
            jobs += [pool.submit(self._ask, stopping, f"{seed} {n}", 5 / rate) for n in range(2)]
            jobs += [pool.submit(self._burst, stopping, 100 / rate)]
            jobs += [pool.submit(self._watch, stopping)] if self.record.dataset == PMUS else []
        for job in jobs:
            job.result()
        self.record.refusals = dict(self._refusals)
        return self.record

    def _perform(self, read: FrameRead, wait_s: float) -> FrameRead:
        options = {"dataset": self.record.dataset, "replica": read.replica,
                   "wait": f"{round(wait_s * 1000)}ms",
                   "sensors": None if read.glob == "*" else read.glob}
        began = time.time_ns()
        if read.kind == "picture":
            rows = rows_in(self._store.at(read.end, **options))
        elif read.kind == "range":
            rows = rows_in(self._store.range(read.start, read.end, **options).load())
        else:
            rows = windows_in(self._store.summary(read.start, read.end, points=7, **options))
        rows = self._alike.setdefault(read.kind + hashlib.sha1(rows.tobytes()).hexdigest(), rows)
        self.record.reads.append(
            read := dataclasses.replace(read, began=began, ended=time.time_ns(), rows=rows))
        return read

    def _try(self, read: FrameRead, wait_s: float) -> None:
        package = self._package
        try:
            self._perform(read, wait_s)
        except (package.Unstable, package.Unavailable, package.Overloaded) as refusal:
            self._refusals[type(refusal).__name__] += 1

    def _pace(self, stopping: Event, period: int, turn: int) -> None:
        """Asks for an instant before it comes."""
        while not stopping.is_set():
            at = (time.time_ns() // period + 1) * period + turn * period // PACERS
            self._try(FrameRead("picture", at + 350_000 * (turn % 2)), 0.3)

    def _burst(self, stopping: Event, period_s: float) -> None:
        with ThreadPoolExecutor(BURST) as pool:
            while not stopping.wait(period_s):
                first = time.time_ns() + 20 * MS
                reads = [FrameRead("picture", first + n * MS // 2) for n in range(BURST)]
                list(pool.map(self._try, reads, [0.3] * BURST))

    def _ask(self, stopping: Event, seed: str, period_s: float) -> None:
        draw = random.Random(seed)
        while not stopping.wait(period_s):
            self._try(self._new(draw, time.time_ns()), draw.choice([0.02, 0.3]))

    def _new(self, draw: random.Random, now: int) -> FrameRead:
        kind = draw.choice(["picture", "picture", "range", "summary"])
        end = draw.choice([now + draw.randint(-10 * MS, 20 * MS), draw.randint(self._began, now)])
        one = name_of(draw.choice([n for n in range(WIDTH) if not may_be_renamed(n)]))
        glob = draw.choice(["*", "a/*", "b/*", one, one])
        reach = (2000 if glob == one else 20) * MS * draw.choice([1, 1, 1, 5])
        if kind == "summary" and draw.random() < (0.5 if glob == one else 0.05):
            reach = end - self._began + 10**9
        start = 0 if kind == "picture" else end - draw.randint(MS, reach)
        return FrameRead(kind, end, start, glob, draw.choice([None, None, 0, 1, 2]))

    def _watch(self, stopping: Event) -> None:
        while not stopping.wait(2):
            with tempfile.TemporaryFile(dir=self._client.folder) as printed:
                began = time.time_ns()
                process = self._client.spawn(
                    HUB, "watch", "--dataset", PMUS, "--every", f"{WATCH_PERIOD}ns",
                    "--count", 4000, "--wait", "5s", "--format", "raw", stdout=printed,
                    stdin=subprocess.DEVNULL)
                process.wait(2 * PATIENCE_S)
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
        edges = [0, *range(self._began, end, 10**9), end]
        for replica in range(3):
            parts = [self._perform(FrameRead("range", last, first, replica=replica), wait_s).rows
                     for first, last in zip(edges, edges[1:])]
        record.stored = np.concatenate(parts)
        record.rejected = rows_in(self._store.rejected(dataset=record.dataset))
        self._store.verify(end, dataset=record.dataset, wait=f"{round(wait_s)}s")
        draw = random.Random(seed)
        for _ in range(100):
            self._perform(self._new(draw, end - 20 * MS), wait_s)
        return record


def read_frames(client: Client, dataset: str, began: int, seed: int, rate: int,
                stopping: Event) -> FrameRecord:
    return FrameReaders(client, dataset, began).run(seed, rate, stopping)


def read_frames_back(client: Client, dataset: str, began: int, seed: int, end: int,
                     _: Event) -> FrameRecord:
    return FrameReaders(client, dataset, began).read_back(seed, end)
