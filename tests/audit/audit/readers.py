"""Reads in every way that the commands allow, and notes what came back."""

import dataclasses
import hashlib
import json
import random
import signal
import tempfile
import threading
import time

from .record import EXPIRED, UNAVAILABLE, Read, Record
from .site import HUB, PATIENCE_S, Client
from .values import nanos, row_of
from .writers import MS, Tokens

COMMANDS = {"picture": "at", "raw": "at"}


def perform(client: Client, read: Read) -> Read:
    span = [f"@{read.start}"] if read.kind in ("range", "summary", "late") else []
    words = [COMMANDS.get(read.kind, read.kind), *span, f"@{read.end}"]
    words += {"raw": ["--format", "raw"], "summary": ["--json", "--points", "3"],
              "late": ["--json", "--all"]}.get(read.kind, ["--json"])
    words += ["--wait", f"{round(read.wait_s * 1000)}ms"]
    words += ["--sensors", f"{read.prefix}*"] if read.prefix else []
    words += ["--replica", str(read.replica)] if read.replica is not None else []
    began = time.monotonic()
    done = client.run(*words)
    read = dataclasses.replace(
        read, began=began, ended=time.monotonic(), ended_wall=time.time_ns(), code=done.returncode,
        error=done.stderr.decode()[-400:] if done.returncode else "", printed=len(done.stdout),
        fingerprint=hashlib.sha1(done.stdout).hexdigest(), rows=[], counts={}, token="")
    for line in done.stdout.splitlines() if read.kind != "raw" else ():
        take_line(read, line)
    return read


def take_line(read: Read, line: bytes) -> None:
    printed = json.loads(line)
    if read.kind == "picture":
        read.rows = [row_of(each) for each in printed["records"]]
        read.token = printed["token"]
    elif read.kind == "digest":
        read.counts[""] = printed["records"]
    elif read.kind != "summary":
        read.rows.append(row_of(printed))
    elif printed["channel"] == "n":
        read.counts[printed["sensor"]] = read.counts.get(printed["sensor"], 0) + printed["count"]


class Readers:
    def __init__(self, client: Client, record: Record, tokens: Tokens, writers: int) -> None:
        self._client, self._record, self._tokens = client, record, tokens
        self._prefixes = [f"w{index}/" for index in range(writers)]
        self._began = time.time_ns()
        self._answered: list[Read] = []

    def ask(self, stopping: threading.Event, seed: str, period_s: float) -> None:
        """Asks new questions, and asks old ones again of any replica."""
        draw = random.Random(seed)
        while not stopping.wait(period_s):
            again = self._answered and draw.random() < 0.5
            earlier = self._answered[-draw.choice([5, 10**9]):]
            read = dataclasses.replace(
                draw.choice(earlier) if again else self._new(draw),
                replica=draw.choice([None, None, 0, 1, 2]), wait_s=draw.choice([0, 0.02, 0.3]))
            self._record.reads.append(read := perform(self._client, read))
            if read.code == 0 and not again:
                self._answered.append(read)
            if read.token and not again:
                self._tokens.of_read = read.end, read.token

    def _new(self, draw: random.Random) -> Read:
        kind = draw.choice(["picture", "picture", "raw", "range", "digest", "summary"])
        now = time.time_ns()
        end = draw.choice([now + draw.randint(-10 * MS, 50 * MS), draw.randint(self._began, now)])
        start = end - draw.randint(1, 300 * MS) if kind in ("range", "summary") else 0
        prefix = draw.choice(self._prefixes) if kind != "digest" and draw.random() < 0.3 else ""
        return Read(kind, end, start, prefix)

    def watch(self, stopping: threading.Event, period_s: float, lifetime_s: float) -> None:
        """Asks ahead of time. A long life makes its map old, and a short one keeps it live."""
        while not stopping.wait(0.1):
            code = self._watch_until(stopping, period_s, time.monotonic() + lifetime_s)
            # It skips no picture, so a long stall may leave its next one past retention.
            if code not in (-signal.SIGKILL, UNAVAILABLE, self._record.retention and EXPIRED):
                self._record.troubles.append(f"`watch` exited {code}")

    def _watch_until(self, stopping: threading.Event, period_s: float, deadline: float) -> int:
        with tempfile.TemporaryFile(dir=self._client.folder) as pictures:
            process = self._client.spawn(HUB, "watch", "--every", f"{round(period_s * 1000)}ms",
                                         "--json", stdout=pictures)
            while process.poll() is None and time.monotonic() < deadline and not stopping.is_set():
                time.sleep(0.1)
            process.kill()
            process.wait()
            pictures.seek(0)
            for printed in (json.loads(line) for line in pictures if line.endswith(b"\n")):
                self._record.reads.append(Read(
                    "picture", nanos(printed["at"]), ended=time.monotonic(),
                    rows=[row_of(each) for each in printed["records"]]))
        return process.returncode

    def follow(self, stopping: threading.Event) -> None:
        """Reads every span once, before retention takes it."""
        start = self._began
        while not stopping.wait(1):
            read = perform(self._client, Read("range", time.time_ns(), start, wait_s=1))
            self._record.reads.append(read)
            start = read.end if read.code in (0, EXPIRED) else start

    def read_back(self, repeats: int) -> None:
        """Reads all that is kept from each replica, and repeats some earlier questions."""
        record = self._record
        end = max(time.time_ns(), *(write.stamp or 0 for write in record.writes))
        start = end - record.retention // 2 if record.retention else 0
        reads = [Read("range", end, start), Read("digest", end), Read("late", 2 * end, start)]
        for first, last in record.holds:
            reads += [Read("range", last, first), Read("picture", first), Read("digest", last)]
        for read in reads + self._answered[::len(self._answered) // repeats + 1]:
            for replica in range(3):
                record.reads.append(perform(self._client, dataclasses.replace(
                    read, replica=replica, wait_s=PATIENCE_S / 3, final=True)))
                if record.reads[-1].code not in (0, EXPIRED):
                    return
