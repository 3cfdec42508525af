"""Reads in every way that the commands allow, and notes what came back."""

import dataclasses
import hashlib
import json
import random
import signal
import tempfile
import threading
import time
from typing import Any

from .asking import ask_by_command, ask_by_http
from .frames import NEVER, Subscription
from .record import (AHEAD_MAX, CLASSES, EXPIRED, ROLLUP_STEP, UNAVAILABLE, WINDOWS, Gap, Read,
                     Record, Window)
from .site import HUB, PATIENCE_S, Client
from .values import nanos, row_of
from .writers import MS, Tokens

SUMMED_CHANNELS = ("n", "x", "v", "c0", "c255")  # The others are compared only as bytes.


def perform(client: Client, dataset: str, read: Read) -> Read:
    began = time.monotonic()
    answer = (ask_by_http(read.server, dataset, read) if read.server
              else ask_by_command(client, dataset, read))
    read = dataclasses.replace(
        read, began=began, ended=time.monotonic(), ended_wall=time.time_ns(), code=answer.code,
        error=answer.error, printed=len(answer.printed), rows=[], late=[], counts={}, gaps=[],
        fingerprint=hashlib.sha1(answer.printed).hexdigest(), token="", windows=[],
        chose_revision=read.with_late and not read.revision,
        superseded=client.superseded, noticed=answer.noticed)
    if f"no sensor of class '{read.of_class}' matches" in read.error:  # So it must have no record.
        read.code, read.fingerprint = 0, ""
    if read.chose_revision:
        read.revision = answer.revision
    for line in answer.printed.splitlines() if read.kind != "raw" else ():
        take_line(read, line)
    return read


def take_row(read: Read, printed: Any) -> None:
    is_late = read.with_late and "late" in printed["flags"]
    (read.late if is_late else read.rows).append(row_of(printed))


def take_line(read: Read, line: bytes) -> None:
    printed = json.loads(line)
    if read.kind == "picture":
        for each in printed["records"]:
            take_row(read, each)
        read.token = "" if read.with_late else printed["token"]
    elif read.kind == "digest":
        read.counts[""] = printed["records"]
    elif read.kind == "gaps":
        read.gaps.append(Gap(printed["sensor"], nanos(printed["from"]), nanos(printed["to"])))
    elif read.kind != "summary":
        take_row(read, printed)
    elif printed["channel"] in SUMMED_CHANNELS:
        take_window(read, printed)


def take_window(read: Read, printed: Any) -> None:
    sensor, channel = printed["sensor"], printed["channel"]
    read.windows.append(Window(sensor, channel, nanos(printed["from"]), nanos(printed["to"]),
                               *(printed[key] for key in ("count", "min", "mean", "max"))))
    if channel == "n":
        read.counts[sensor] = read.counts.get(sensor, 0) + printed["count"]


def summary_of_whole_steps(start: int, end: int, prefix: str = "") -> Read:
    end -= end % ROLLUP_STEP
    return Read("summary", end, start + (end - start) % (WINDOWS * ROLLUP_STEP), prefix)


def reads_of_holds(record: Record) -> list[Read]:
    return [read for hold in record.holds
            for read in (Read("range", hold.end, hold.start), Read("picture", hold.start),
                         Read("digest", hold.end))]


class Readers:
    def __init__(self, client: Client, record: Record, tokens: Tokens, prefixes: list[str],
                 server: str) -> None:
        self._client, self._record, self._tokens = client, record, tokens
        self._prefixes, self._server = prefixes, server
        self._began = time.time_ns()
        self._answered: list[Read] = []

    def _perform(self, read: Read, upgraded: bool = False) -> Read:
        if read.of_class and self._client.superseded:  # Its rule for a class's members differs.
            read, upgraded = dataclasses.replace(read, server=""), True
        client = self._client.operator() if upgraded and not read.server else self._client
        self._record.reads.append(read := perform(client, self._record.dataset, read))
        return read

    def ask(self, stopping: threading.Event, seed: str, period_s: float) -> None:
        """Asks new questions, and asks old ones again of any replica, in any way."""
        draw = random.Random(seed)
        while not stopping.wait(period_s):
            again = self._answered and draw.random() < 0.5
            earlier = self._answered[-draw.choice([5, 10**9]):]
            read = dataclasses.replace(
                draw.choice(earlier) if again else self._new(draw),
                replica=draw.choice([None, None, 0, 1, 2]), wait_s=draw.choice([0, 0.02, 0.3]),
                server=draw.choice(["", "", self._server]))
            read = self._perform(read, upgraded=draw.random() < 0.5)
            if read.code == 0 and not again:
                self._answered.append(read)
            if read.token and not again:
                self._tokens.of_read = read.end, read.token

    def _new(self, draw: random.Random) -> Read:
        kind = draw.choice(["picture", "picture", "raw", "range", "digest", "summary", "late"])
        end = self._instant(draw)
        start = end - draw.randint(1, 300 * MS) if kind in ("range", "summary", "late") else 0
        prefix = draw.choice(self._prefixes) if kind != "digest" and draw.random() < 0.3 else ""
        if kind == "range" and self._tokens.late_time and draw.random() < 0.5:
            start, end = self._tokens.late_time - 1, self._tokens.late_time
        if draw.random() < 0.1:
            return Read("gaps", end, end - draw.randint(1, 5000 * MS), prefix)
        with_late = kind in ("picture", "range") and draw.random() < 0.4
        read = Read(kind, end, start, prefix, with_late=with_late)
        if kind == "summary" and self._record.rolled_up_from != NEVER and draw.random() < 0.7:
            read = summary_of_whole_steps(end - draw.randint(100 * MS, 5000 * MS), end, prefix)
        if self._record.classes and kind != "late" and not with_late:
            read.of_class = draw.choice(["", *CLASSES])
        return read

    def _instant(self, draw: random.Random) -> int:
        """The present or the past; or else what is only just kept, or must not be final yet."""
        now, record = time.time_ns(), self._record
        if draw.random() < 0.8:
            return draw.choice([now + draw.randint(-10 * MS, 50 * MS),
                                draw.randint(self._began, now)])
        oldest = max(self._began, record.horizon(now)) + draw.randint(0, 1000 * MS)
        held = [draw.randint(hold.start, hold.end) for hold in record.holds[-3:]]
        return draw.choice([now + 2000 * MS, oldest, *held])

    def watch(self, stopping: threading.Event, period_s: float, lifetime_s: float) -> None:
        """Asks ahead of time. A long life makes its map old, and a short one keeps it live."""
        while not stopping.wait(0.1):
            self._watch(stopping, lifetime_s, "--every", f"{round(period_s * 1000)}ms")

    def subscribe(self, stopping: threading.Event, rate: int) -> None:
        """Is killed every few seconds, and resumes after the last picture that it printed."""
        self._record.subscriptions.append(given := Subscription(rate, time.time_ns()))
        while not stopping.wait(0.1):
            after = (given.instants or [given.after])[-1]
            instants, code = self._watch(stopping, 4, "--rate", rate, "--from", f"@{after}")
            given.instants += instants
            if code == EXPIRED:
                self._record.subscriptions.append(given := Subscription(rate, time.time_ns()))

    def _watch(self, stopping: threading.Event, lifetime_s: float,
               *args: object) -> tuple[list[int], int]:
        deadline = time.monotonic() + lifetime_s
        with tempfile.TemporaryFile(dir=self._client.folder) as printed:
            process = self._client.spawn(HUB, "watch", *args, "--json", stdout=printed)
            while process.poll() is None and time.monotonic() < deadline and not stopping.is_set():
                time.sleep(0.1)
            process.kill()
            code = process.wait()
            printed.seek(0)
            pictures = [json.loads(line) for line in printed if line.endswith(b"\n")]
        self._record.reads += [
            Read("picture", nanos(each["at"]), ended=time.monotonic(),
                 rows=[row_of(row) for row in each["records"]]) for each in pictures]
        # It skips no picture, so a long stall may leave its next one past retention.
        never_began = code == UNAVAILABLE and not pictures
        if not never_began and code not in (-signal.SIGKILL, self._record.retention and EXPIRED):
            self._record.troubles.append(f"`watch` {args} exited {code} at {time.time_ns()}")
        return [nanos(each["at"]) for each in pictures], code

    def follow(self, stopping: threading.Event) -> None:
        """Reads every span once, before retention takes it."""
        start = self._began
        while not stopping.wait(1):
            read = self._perform(Read("range", time.time_ns(), start, wait_s=1))
            if self._record.classes and read.code == 0:
                self._perform(Read("range", read.end, start, of_class=CLASSES[1], wait_s=1))
            start = read.end if read.code in (0, EXPIRED) else start

    def read_back(self, repeats: int) -> None:
        """Reads all that is kept from each replica, and repeats some earlier questions."""
        record = self._record
        end = time.time_ns() + AHEAD_MAX
        start = record.horizon(end + (record.retention or 0) // 2)
        # A record with no time is logged at its script's, which may be years off.
        reads = [Read("range", end, start), Read("digest", end),
                 Read("late", 2 * end, start if record.retention else 0),
                 Read("range", end, start, with_late=True), Read("gaps", end, start)]
        if record.classes:
            reads += [Read("range", end, start, of_class=name) for name in CLASSES]
        if record.rolled_up_from != NEVER:
            reads.append(summary_of_whole_steps(record.rolled_up_from, end))
        reads += reads_of_holds(record)
        for read in reads + self._answered[::len(self._answered) // repeats + 1]:
            for replica in range(3):
                last = dataclasses.replace(read, replica=replica, wait_s=PATIENCE_S / 3, final=True)
                if self._perform(last, upgraded=read.kind == "gaps").code not in (0, EXPIRED):
                    return
